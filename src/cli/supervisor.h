// Keeps a set of child processes running.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"

namespace lazuli::cli {

struct Supervised {
  std::string name;
  std::vector<std::string> arguments;
};

// Starts a copy of this program for each entry, and again whenever one ends, waiting longer for one that
// keeps dying young. On SIGTERM or SIGINT it passes SIGTERM on, and returns when all have ended. It kills
// those that take longer than `grace`. Throws ExitError if a child's first run exits at once with an error,
// since its options must be wrong. Call it with no other threads.
void supervise(const std::vector<Supervised>& children, Duration grace);

}  // namespace lazuli::cli
