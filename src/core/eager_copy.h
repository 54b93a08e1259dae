// A copy of an expression that keeps only the paths that are cheap and safe, given what is evaluated at run
// time. eager_paths.cc says what it is for. Not thread-safe.
//
// The copy cannot fail, loop or wait for another node: it tests each variable's tag before it looks inside,
// guards each partial primitive, and gives each loop a little fuel. Every other path gives up.
#pragma once

#include <optional>
#include <vector>

#include "core/terms.h"

namespace lazuli::core {

// The eager version of a stream. It takes fuel after the stream's arguments, and gives a Word and a value. If
// the Word is 0, it has given up.
struct Twin {
  const Var* stream = nullptr;
  size_t arity = 0;                       // The stream's.
  std::optional<size_t> first_inspected;  // The argument without which it gives up at once.
  Var* function = nullptr;
};

// What is being copied.
struct Original {
  const Twin* twin = nullptr;  // If it is a stream's body or one of its thunks, which may call the twin.
  bool is_body = false;        // Then it may make thunks, but not loop.
};

// Where a copy's paths end.
struct Exits {
  Var* join = nullptr;     // Takes the result.
  Var* suspend = nullptr;  // Takes a dummy, and makes the thunk after all.
  Expr* fuel = nullptr;    // For the twin.
  Original original;
};

class EagerCopier {
 public:
  explicit EagerCopier(Program& program) : program_(program) {}

  static bool is_cheap_scrutinee(const Expr* expr);

  // Whether some path of `expr` is cheap to its end. See Note [Eager paths].
  static bool has_cheap_path(const Expr* expr, Original original);

  // Changes `expr`, which is already a copy.
  Expr* rewrite(Expr* expr, const Exits& exits);

  Expr* result(Expr* atom, const Exits& exits);

  // if fuel = 0 then give up else let left = fuel - 1 in `then`
  Expr* spend(Var* fuel, Var* left, Expr* then, const Exits& exits);

 private:
  Expr* rewrite_loop(Expr* expr, const Exits& exits);
  Expr* rewrite_call(Expr* call, const Exits& exits);
  Expr* rewrite_case(Expr* expr, const Exits& exits);
  Expr* give_up(const Exits& exits);
  Expr* if_evaluated(Expr* atom, Expr* then, const Exits& exits);
  Expr* branch(Primitive test, std::vector<Expr*> args, Expr* then, Expr* otherwise);

  Program& program_;
  VarTable<Expr*> loop_fuel_;  // What a jump to this loop passes.
};

}  // namespace lazuli::core
