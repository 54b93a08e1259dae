// A copy of an expression that keeps only the paths that are cheap and safe, given what is evaluated at run
// time. eager_paths.cc says what it is for. Not thread-safe.
//
// The copy cannot fail, loop or wait for another node: it tests each variable's tag before it looks inside,
// guards each partial primitive, and gives each loop a little fuel. Every other path gives up.
#pragma once

#include <vector>

#include "core/terms.h"

namespace lazuli::core {

// Where a copy's paths end.
struct Exits {
  Var* join = nullptr;     // Takes the result.
  Var* suspend = nullptr;  // Takes a dummy, and makes the thunk after all.
};

class EagerCopier {
 public:
  explicit EagerCopier(Program& program) : program_(program) {}

  // Whether some path of `expr` is cheap to its end. See Note [Eager paths].
  static bool has_cheap_path(const Expr* expr);

  // Changes `expr`, which is already a copy.
  Expr* rewrite(Expr* expr, const Exits& exits);

  Expr* result(Expr* atom, const Exits& exits);

 private:
  // if fuel = 0 then give up else let left = fuel - 1 in `then`
  Expr* spend(Var* fuel, Var* left, Expr* then, const Exits& exits);
  Expr* rewrite_loop(Expr* expr, const Exits& exits);
  Expr* rewrite_jump(Expr* jump);
  Expr* rewrite_case(Expr* expr, const Exits& exits);
  Expr* give_up(const Exits& exits);
  Expr* if_evaluated(Expr* atom, Expr* then, const Exits& exits);
  Expr* branch(Primitive test, std::vector<Expr*> args, Expr* then, Expr* otherwise);

  Program& program_;
  VarTable<Expr*> loop_fuel_;  // What a jump to this loop passes.
};

}  // namespace lazuli::core
