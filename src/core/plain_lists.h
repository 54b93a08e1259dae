// Which lists are made by little steps that GHC would fuse with a fold, so that it too makes them again for
// each. Unlike LongWork::makes_list, this sees into the program's own functions. Not thread-safe.
#pragma once

#include "core/long_work.h"

namespace lazuli::core {

// Its free local variables go only to ranges and arithmetic, so none is a function, which may cost anything.
bool takes_only_numbers(const Expr* expr);

class PlainLists {
 public:
  explicit PlainLists(LongWork& work) : work_(work) {}

  // Give it each global that is not recursive, after those that it uses.
  void note(const Binding& global);

  // It is made of ranges, maps and comprehensions without a guard.
  bool is_plain(const Expr* expr);

  // All that it names is quick, makes a plain list, or is `filter`.
  bool only_maps_and_filters(const Expr* expr);

 private:
  LongWork& work_;
  VarTable<bool> makes_plain_list_;
};

}  // namespace lazuli::core
