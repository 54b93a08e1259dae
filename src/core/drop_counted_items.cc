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

void drop_items(Program& program, Expr* list) {
  for (; list->kind == Kind::Con && list->constructor == program.cons; list = list->args[1])
    list->args[0] = dummy(program, Rep::Pointer);
  if (list->kind != Kind::App || list->args.size() != 2) return;
  const auto drop_from_results = [&](Expr* function) {
    if (function->kind == Kind::Lam && function->params.size() == 1) drop_items(program, function->body);
  };
  if (is_library_name(head_of(list), "Data.Foldable.concatMap@[]")) drop_from_results(list->args[0]);
  if (is_library_name(head_of(list), "Lazuli.Monad.Monad.[].>>=")) drop_from_results(list->args[1]);
  if (!is_library_name(head_of(list), "Lazuli.List.++")) return;
  for (Expr* part : list->args) drop_items(program, part);
}

}  // namespace

void drop_counted_items(Program& program) {
  for (const Binding& global : program.globals) {
    if (global.var->is_library) continue;
    for_each_node(global.value, [&](Expr* call) {
      if (call->kind == Kind::App && call->args.size() == 1 &&
          is_library_name(head_of(call), "Data.Foldable.Foldable.[].length"))
        drop_items(program, call->args[0]);
    });
  }
}

}  // namespace lazuli::core
