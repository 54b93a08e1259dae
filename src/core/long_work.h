// Which expressions may take long, and so are worth computing only once. Not thread-safe.
#pragma once

#include "core/terms.h"

namespace lazuli::core {

// Our library fuses more than GHC's. With these few, a program can count on an invariant list being made
// once.
bool is_fused_by_ghc(const Var* global);

class LongWork {
 public:
  explicit LongWork(const Program& program);

  // What it takes to report an error does not count. Arithmetic on large Integers does.
  bool may_loop(const Expr* expr) { return !fails(expr) && has_long_step(expr); }
  bool may_loop(const Var* global) { return !is_quick_[global]; }

  // A thunk of it may loop, or calls a local function.
  bool is_expensive(const Expr* expr);

  // It is made by a function of the library that fuses under GHC too.
  bool makes_list(const Expr* expr);

  // Every path through it raises an error.
  bool fails(const Expr* expr);

 private:
  bool has_long_step(const Expr* expr);

  VarTable<bool> fails_;
  VarTable<bool> is_quick_;
  VarTable<bool> makes_list_;
};

}  // namespace lazuli::core
