// Finds the lists whose reader GHC is known to fuse with them.
#pragma once

#include <vector>

#include "core/terms.h"

namespace lazuli::core {

struct Reading {
  const Var* list = nullptr;
  bool gives_list = false;
  const Var* stage = nullptr;  // If set, it fuses only in a loop that changes this part of a composition.
};

// The readers are comprehensions and a few of the library's functions, also at the start of a composition.
std::vector<Reading> fused_readings(const Expr* expr);

}  // namespace lazuli::core
