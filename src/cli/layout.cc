#include "cli/layout.h"

#include <fmt/format.h>

#include "cli/commands.h"
#include "heap/world.h"

namespace lazuli::cli {

CLI::Option* LayoutOptions::add_to(CLI::App& parser) {
  CLI::Option* count =
      add_node_count_option(parser, nodes, "Nodes on this machine. The default is one for each NUMA region");
  parser
      .add_option("--threads", threads,
                  "Evaluator threads of each node. The default is one a core, or 1 with --nodes")
      ->type_name("T")
      ->check(CLI::Range(1, int{heap::kMaxEvaluators}).description(""));
  return count;
}

std::vector<NodePlan> LayoutOptions::plan() const {
  return Processors().plan(nodes, threads, heap::kMaxEvaluators);
}

std::vector<std::string> arguments_of(const NodePlan& plan) {
  std::vector<std::string> arguments{"--single", fmt::format("--threads={}", plan.threads)};
  if (plan.region) arguments.push_back(fmt::format("--region={}", *plan.region));
  return arguments;
}

}  // namespace lazuli::cli
