// The whole-program optimiser: Core to Core. docs/optimiser.md describes its passes.
#pragma once

#include <functional>
#include <string_view>

#include "core/core.h"

namespace lazuli::core {

struct Options {
  bool enabled = true;  // If false, unreachable globals are still removed, and indices checked.
  std::function<void(std::string_view pass, const Program&)> after_pass;  // For dumps, checks and timing.
};

// The same program always gives the same result. Afterwards `globals` holds only what the entry reaches.
// Throws Error, rather than give Core that is not valid.
// Recursion is as deep as the program's expressions, so call it on a large stack.
void optimise(Program& program, const Options& options = {});

}  // namespace lazuli::core
