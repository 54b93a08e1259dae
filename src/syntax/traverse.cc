#include "syntax/traverse.h"

namespace lazuli::syntax {

namespace {

using Visit = absl::FunctionRef<void(const Expr&)>;

void walk(const Expr* expr, Visit visit);

void walk(const Declarations* declarations, Visit visit) {
  if (declarations == nullptr) return;
  for (const Binding* binding : declarations->bindings) for_each_expression(*binding, visit);
}

void walk(const Clause& clause, Visit visit) {
  for (const Pattern* pattern : clause.patterns) walk(pattern, visit);
  walk(clause.where, visit);
  for (const GuardedBody& guarded : clause.bodies) {
    for (const Statement& guard : guarded.guards) {
      walk(guard.pattern, visit);
      walk(guard.value, visit);
      walk(guard.declarations, visit);
    }
    walk(guarded.body, visit);
  }
}

void walk(const Expr* expr, Visit visit) {
  if (expr == nullptr) return;
  check_depth(expr->position);
  visit(*expr);
  walk(expr->declarations, visit);
  for (const Expr* item : expr->items) walk(item, visit);
  for (const Clause& clause : expr->clauses) walk(clause, visit);
}

}  // namespace

void for_each_expression(const Binding& binding, Visit visit) {
  walk(binding.pattern, visit);
  for (const Clause& clause : binding.clauses) walk(clause, visit);
}

}  // namespace lazuli::syntax
