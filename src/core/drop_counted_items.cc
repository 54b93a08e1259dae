// `length` reads no item, so a count does not depend on what only its items mention.
//
//   length (xs ++ [i])   =>   length (xs ++ [dummy])        likewise in what `concatMap` or `>>=` joins
//
// A loop that changes only `i` then counts once, as under GHC, and keeps no list. This runs on the front
// end's Core, where a list that is written as an argument has no other reader.

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

bool is_call(const Expr* expr, std::string_view name, size_t arguments) {
  return expr->kind == Kind::App && expr->args.size() == arguments && is_library_name(head_of(expr), name);
}

bool is_length(const Expr* function) {
  return function->kind == Kind::Var && is_library_name(function->var, "Data.Foldable.Foldable.[].length");
}

void drop_items(Program& program, Expr* list);

void drop_from_results(Program& program, Expr* function) {
  if (function->kind == Kind::Lam && function->params.size() == 1) drop_items(program, function->body);
  if (is_call(function, "Data.Foldable.concatMap@[]", 1)) drop_from_results(program, function->args[0]);
}

void drop_items(Program& program, Expr* list) {
  for (; list->kind == Kind::Con && list->constructor == program.cons; list = list->args[1])
    list->args[0] = dummy(program, Rep::Pointer);
  if (is_call(list, "Lazuli.List.replicate", 2)) list->args[1] = dummy(program, Rep::Pointer);
  if (is_call(list, "Data.Foldable.concatMap@[]", 2) || is_call(list, "Lazuli.Base.$", 2))
    drop_from_results(program, list->args[0]);
  if (is_call(list, "Lazuli.Monad.Monad.[].>>=", 2)) drop_from_results(program, list->args[1]);
  if (!is_call(list, "Lazuli.List.++", 2)) return;
  for (Expr* part : list->args) drop_items(program, part);
}

}  // namespace

void drop_counted_items(Program& program) {
  for (const Binding& global : program.globals) {
    if (global.var->is_library) continue;
    for_each_node(global.value, [&](Expr* call) {
      if (call->kind != Kind::App) return;
      if (call->args.size() == 1 && is_length(call->body)) drop_items(program, call->args[0]);
      if (call->args.size() < 2 || !is_length(call->args[0])) return;
      if (is_library_name(head_of(call), "Lazuli.Base.$")) drop_items(program, call->args[1]);
      if (is_library_name(head_of(call), "Lazuli.Base..")) drop_from_results(program, call->args[1]);
    });
  }
}

}  // namespace lazuli::core
