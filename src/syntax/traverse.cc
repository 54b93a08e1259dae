#include "syntax/traverse.h"

namespace lazuli::syntax {

namespace {

struct Visitors {
  absl::FunctionRef<void(const Expr&)> expression;
  absl::FunctionRef<void(const Binding&)> binding;
};
using Visit = const Visitors&;

void walk(const Expr* expr, Visit visit);
void walk(const Binding& binding, Visit visit);

void walk(const Declarations* declarations, Visit visit) {
  if (declarations == nullptr) return;
  for (const Binding* binding : declarations->bindings) walk(*binding, visit);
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
  visit.expression(*expr);
  walk(expr->declarations, visit);
  for (const Expr* item : expr->items) walk(item, visit);
  for (const Clause& clause : expr->clauses) walk(clause, visit);
}

void walk(const Binding& binding, Visit visit) {
  visit.binding(binding);
  walk(binding.pattern, visit);
  for (const Clause& clause : binding.clauses) walk(clause, visit);
}

}  // namespace

void for_each_part(const Binding& binding, absl::FunctionRef<void(const Expr&)> visit_expression,
                   absl::FunctionRef<void(const Binding&)> visit_binding) {
  walk(binding, {visit_expression, visit_binding});
}

void for_each_expression(const Binding& binding, absl::FunctionRef<void(const Expr&)> visit) {
  for_each_part(binding, visit, [](const Binding& /*inner*/) {});
}

}  // namespace lazuli::syntax
