#include "cli/layout.h"

#include <fmt/format.h>

#include "cli/commands.h"
#include "heap/world.h"

namespace lazuli::cli {

CLI::Option* LayoutOptions::add_to(CLI::App& parser) {
  CLI::Option* count =
      add_node_count_option(parser, nodes, "Nodes on this machine. The default is a node a core");
  parser.add_option("--threads", threads, "Evaluator threads of each node. The default is 1")
      ->type_name("T")
      ->check(CLI::Range(1, int{heap::kMaxEvaluators}).description(""));
  return count;
}

std::vector<NodePlan> LayoutOptions::plan() const {
  const Processors processors;
  return processors.plan(given() ? nodes : processors.usable(), threads, heap::kMaxEvaluators);
}

std::vector<std::string> arguments_of(const NodePlan& plan) {
  std::vector<std::string> arguments{"--single", fmt::format("--threads={}", plan.threads)};
  if (plan.region) arguments.push_back(fmt::format("--region={}", *plan.region));
  return arguments;
}

}  // namespace lazuli::cli
