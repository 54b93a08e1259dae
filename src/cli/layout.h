// How many nodes of how many threads a machine runs.
#pragma once

#include <CLI/CLI.hpp>
#include <cstddef>
#include <string>
#include <vector>

#include "base/processors.h"

namespace lazuli::cli {

struct LayoutOptions {
  // Returns the option for the number of nodes.
  CLI::Option* add_to(CLI::App& parser);
  [[nodiscard]] bool given() const { return nodes > 0 || threads > 0; }
  [[nodiscard]] std::vector<NodePlan> plan() const;

  size_t nodes = 0;
  size_t threads = 0;
};

// What tells `lazuli node --single` its plan.
std::vector<std::string> arguments_of(const NodePlan& plan);

}  // namespace lazuli::cli
