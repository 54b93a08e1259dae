// Finds the lists whose reader GHC is known to fuse with them.
#pragma once

#include <vector>

#include "core/long_work.h"
#include "core/terms.h"

namespace lazuli::core {

struct Reading {
  const Var* list = nullptr;
  bool gives_list = false;
  const Var* stage = nullptr;  // If set, it fuses only in a loop that changes this part of a composition.
};

// The readers are comprehensions and a few of the library's functions, also at the start of a composition.
std::vector<Reading> fused_readings(const Expr* expr);

// Of a function of the library that folds its lists: whether GHC was seen not to fuse this argument in a
// loop.
bool is_walked_by_ghc(const Var* reader, size_t position);

// Whether a list is a `filter`, or a comprehension with a guard, of ranges or of lists from outside, and
// makes no item that could be large.
bool sifts_small_items(const Expr* list, LongWork& work);

}  // namespace lazuli::core
