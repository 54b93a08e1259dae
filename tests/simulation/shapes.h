// The programs that the simulator runs: every workload at a small size, and some at a size that reaches the
// rules for large packets, scans and kept work.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "simulation/program.h"

namespace lazuli::simulation {

struct Shape {
  std::string name;
  Program program;
  Answer answer;              // That of `lazuli eval`.
  int length = 1;             // Roughly how many times as long as a small shape it runs.
  size_t memory_bytes = 0;    // The limit of each node.
  bool keeps_recipes = true;  // They fit in that.
  bool has_snapshots = true;
};

// The one whose name is `text`, or else those whose names contain it. A group, such as the idioms, is
// searched only if `text` begins with its name. Throws Error if there is none.
std::vector<Shape> compile_shapes(std::string_view text);

}  // namespace lazuli::simulation
