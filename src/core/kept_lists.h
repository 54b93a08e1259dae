// Shares the start of a list among the turns of a loop that does not change it.
//
//   \x -> ... e ...   =>   let make = \_ -> e; kept = keepStart n make in \x -> ... recall n kept make ...
//
// Sharing all of a long list would leak, and making a short one in each turn can repeat a long search. Only
// running tells which a list is. So `kept` has at most n items, and a turn that reads past them
// makes the list again. The two functions are in lib/Lazuli/Kept.hs.
#pragma once

#include <array>

#include "core/long_work.h"

namespace lazuli::core {

struct KeptList {
  std::array<Binding, 2> shared;  // `make` and `kept`.
  Expr* reader = nullptr;
};

// Which of the lists that it is made from are made again with it. Floating may share the others.
enum class Remade : uint8_t { WhatWouldFuse, All };

// How many to keep of items that are known to be small, whose cells then take 6 MiB, and of others.
inline constexpr int64_t kMostSmallItems = 1 << 18;
inline constexpr int64_t kMostOtherItems = 1 << 12;

// `list` must be known to be one.
KeptList keep_start(Program& program, Expr* list, int64_t most_items, LongWork& work, Remade sources);

// By its function's type.
bool gives_list(const Expr* expr);

bool recalls_list(const Program& program, const Expr* expr);

// Of a list that the library makes: its items are costly, or it may pass over some, as `filter` and a guard
// do.
bool is_costly_list(const Expr* list, LongWork& work);

}  // namespace lazuli::core
