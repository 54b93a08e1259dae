// `dropWhile` gives the rest of its list as it is, and so does not fuse. If that list is made for it alone, a
// version that fuses, and so makes each cell anew, loses no sharing.
//
//   let t = map f xs in dropWhile p t   =>   let t = map f xs in dropWhileFusing p t
#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

bool makes_every_cell(const Expr* list) {
  const Var* head = head_of(after_lets(list));
  if (head == nullptr || !head->is_library) return false;
  return head->role == Role::Build || makes_range(head) ||
         (head->name.starts_with("Lazuli.List.") &&
          is_one_of(head, {"map", "filter", "iterate", "take", "takeWhile", "zip", "zipWith"}));
}

}  // namespace

void fuse_drop_while(Program& program) {
  VarTable<bool> is_made_for_reader;
  for (const Binding& global : program.globals) {
    if (global.var->is_library) continue;
    for_each_node(global.value, [&](Expr* node) {
      for (const auto& [var, value] : node->bindings) {
        is_made_for_reader[var] = var->usage.count == 1 && !var->usage.is_repeated &&
                                  var->inlining != Inlining::Never && makes_every_cell(value);
      }
      if (node->args.size() != 2 || !is_library_name(head_of(node), "Lazuli.List.dropWhile")) return;
      if (const Var* list = head_of(node->args[1]); list != nullptr && is_made_for_reader[list])
        node->body = program.ref(program.spares.drop_while_fusing);
    });
  }
}

}  // namespace lazuli::core
