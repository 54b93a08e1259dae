// Generic walks over Core. All of them visit in the order of the text, so their results are deterministic.
#pragma once

#include <vector>

#include "core/core.h"

namespace lazuli::core {

// Calls `visit` on each direct subexpression. Unless `expr` is const, `visit` may take an Expr*& and replace
// it.
template <typename E, typename Visit>
void for_each_child(E& expr, const Visit& visit) {
  for (auto& binding : expr.bindings) visit(binding.value);
  if (expr.body != nullptr) visit(expr.body);
  for (auto& arg : expr.args) visit(arg);
  for (auto& alt : expr.alts) visit(alt.body);
}

// Calls `visit` on each variable that this one node binds.
template <typename E, typename Visit>
void for_each_binder(E& expr, const Visit& visit) {
  for (auto& binding : expr.bindings) visit(binding.var);
  for (auto& param : expr.params) visit(param);
  if (expr.kind == Expr::Kind::Case && expr.var != nullptr) visit(expr.var);
  for (auto& alt : expr.alts) {
    for (auto& var : alt.vars) visit(var);
  }
}

// Calls `visit` on every node, parents first.
template <typename E, typename Visit>
void for_each_node(E* expr, const Visit& visit) {
  visit(expr);
  for_each_child(*expr, [&](E* child) { for_each_node(child, visit); });
}

// The local variables that `expr` uses and does not bind, in order of first use.
std::vector<Var*> free_variables(const Expr* expr);

// The globals that `expr` uses, in order of first use.
std::vector<Var*> globals_used(const Expr* expr);

// A local variable with the name, rep and marks of `var`.
Var* clone_var(Program& program, const Var* var);

// A copy of `expr` with fresh binders. Each free variable in `renaming` is replaced.
Expr* clone(Program& program, const Expr* expr, const std::vector<std::pair<Var*, Var*>>& renaming = {});

// Makes a copy of `expr` the body of the new global `function`, which is NOINLINE and takes its free
// variables, and gives the call.
Expr* move_to_function(Program& program, const Expr* expr, const std::vector<Var*>& free, Var* function);

}  // namespace lazuli::core
