// Copies a small thunk to each of its occurrences, if at most one of them can run. Where the copy is
// evaluated at once, it costs no allocation and no update.
//
//   let rest = go xs in if p then x : rest else rest   =>   if p then x : go xs else go xs

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"
#include "core/use_count.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostSize = 8;
constexpr size_t kMostCopies = 16;
constexpr size_t kMostListSize = 200;  // Each copy of a list may fuse with its consumer.
constexpr size_t kMostListCopies = 3;

bool is_built_list(const Expr* expr) {
  while (is_let(expr) || expr->alts.size() == 1) expr = is_let(expr) ? expr->body : expr->alts[0].body;
  const Var* head = head_of(expr);
  return head != nullptr && builds_list(head->role);
}

bool is_worth_copying(const Expr* let) {
  const auto& [var, value] = let->bindings[0];
  const Usage& usage = var->usage;
  const size_t most_size = usage.count <= kMostListCopies && is_built_list(value) ? kMostListSize : kMostSize;
  return !is_value(value) && !is_atom(value) && !usage.is_join && !usage.is_copied &&
         var->inlining != Inlining::Never && (usage.count > 1 || usage.is_repeated) &&
         usage.count <= kMostCopies && code_size(value, most_size) <= most_size &&
         is_used_once(var, let->body);
}

Expr* place_copies(Program& program, Expr* expr, const Binding& thunk) {
  if (is_var(expr, thunk.var)) return clone(program, thunk.value);
  const auto found =
      std::ranges::find_if(expr->args, [&](const Expr* arg) { return is_var(arg, thunk.var); });
  if (found == expr->args.end()) {
    for_each_child(*expr, [&](Expr*& child) { child = place_copies(program, child, thunk); });
    return expr;
  }
  Var* copy = clone_var(program, thunk.var);
  std::replace_if(
      found, expr->args.end(), [&](const Expr* arg) { return is_var(arg, thunk.var); }, program.ref(copy));
  if (expr->body != nullptr) expr->body = place_copies(program, expr->body, thunk);
  return program.let(copy, clone(program, thunk.value), expr);
}

Expr* copy_thunks(Program& program, Expr* expr) {
  for_each_child(*expr, [&](Expr*& child) { child = copy_thunks(program, child); });
  if (expr->kind != Kind::Let || !is_worth_copying(expr)) return expr;
  return place_copies(program, expr->body, expr->bindings[0]);
}

}  // namespace

void copy_thunks(Program& program) {
  for (Binding& global : program.globals) global.value = copy_thunks(program, global.value);
}

}  // namespace lazuli::core
