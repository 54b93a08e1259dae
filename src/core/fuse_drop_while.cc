// `dropWhile` gives the rest of its list as it is, and so does not fuse. If that list is made for it alone, a
// version that fuses, and so makes each cell anew, loses no sharing.
//
//   dropWhile p (map f xs)   =>   dropWhileFusing p (map f xs)
//
// This runs on the front end's Core, before normal form hides the arguments.

#include <algorithm>
#include <array>
#include <string_view>

#include "base/error.h"
#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

bool makes_every_cell(const Expr* list) {
  static constexpr auto kMakers = std::to_array<std::string_view>(
      {"Lazuli.List.map", "Lazuli.List.filter", "Lazuli.List.iterate", "Lazuli.List.take",
       "Lazuli.List.takeWhile", "Lazuli.List.zip", "Lazuli.List.zipWith", "Lazuli.List.scanl",
       "Lazuli.Enum.Enum.Int.enumFromTo"});
  const Var* head = list->kind == Kind::App ? head_of(list) : nullptr;
  return head != nullptr &&
         (head->role == Role::Build ||
          std::ranges::any_of(kMakers, [&](std::string_view name) { return is_library_name(head, name); }));
}

}  // namespace

void fuse_drop_while(Program& program) {
  const auto fusing = std::ranges::find_if(program.globals, [](const Binding& global) {
    return is_library_name(global.var, "Lazuli.List.dropWhileFusing");
  });
  for (const Binding& global : program.globals) {
    if (global.var->is_library) continue;
    for_each_node(global.value, [&](Expr* call) {
      if (call->kind != Kind::App || call->args.size() != 2 ||
          !is_library_name(head_of(call), "Lazuli.List.dropWhile") || !makes_every_cell(call->args[1]))
        return;
      LAZULI_CHECK(fusing != program.globals.end());
      call->body = program.ref(fusing->var);
    });
  }
}

}  // namespace lazuli::core
