// A zip fuses only with its first list, so an endless count in second place changes places with it.
//
//   zipWith f xs [n ..]  =>  let g = f in zipWith (\i x -> g x i) [n ..] xs
//   zip xs [n ..]        =>  zipWith (\i x -> (x, i)) [n ..] xs
//
// n is a small literal, so the count neither fails nor ends, and as much of xs is evaluated as before. This
// runs on the front end's Core, before normal form hides the arguments.

#include <algorithm>
#include <limits>
#include <string_view>

#include "base/error.h"
#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr std::string_view kZip = "Lazuli.List.zip";
constexpr std::string_view kZipWith = "Lazuli.List.zipWith";

bool is_call(const Expr* expr, std::string_view function, size_t argument_count) {
  return expr->kind == Expr::Kind::App && expr->args.size() == argument_count &&
         is_library_name(head_of(expr), function);
}

bool is_endless_count(const Expr* list) {
  if (!is_call(list, "Lazuli.Enum.Enum.Int.enumFrom", 1) &&
      !is_call(list, "Lazuli.Enum.Enum.Integer.enumFrom", 1)) {
    return false;
  }
  const Expr* first = list->args[0];
  return first->kind == Expr::Kind::Con && first->args[0]->kind == Expr::Kind::Word &&
         first->args[0]->word <= std::numeric_limits<int32_t>::max();
}

void swap_zip_with(Program& program, Expr& call) {
  Var* function = program.new_var("function");
  Var* count = program.new_var("count");
  Var* item = program.new_var("item");
  Expr* flipped =
      program.lam({count, item}, program.app(program.ref(function), {program.ref(item), program.ref(count)}));
  Expr* swapped = program.app(call.body, {flipped, call.args[2], call.args[1]});
  call = *program.let(function, call.args[0], swapped);
}

}  // namespace

void swap_zips(Program& program) {
  const auto zip = std::ranges::find_if(
      program.globals, [](const Binding& global) { return is_library_name(global.var, kZip); });
  for (const Binding& global : program.globals) {
    for_each_node(global.value, [&](Expr* expr) {
      if (is_call(expr, kZip, 2) && is_endless_count(expr->args[1])) {
        // The library defines zip as \as bs -> zipWith pair as bs.
        const Expr* definition = zip->value->body;
        LAZULI_CHECK(definition != nullptr && is_call(definition, kZipWith, 3));
        expr->body = clone(program, definition->body);
        expr->args.insert(expr->args.begin(), clone(program, definition->args[0]));
      }
      if (is_call(expr, kZipWith, 3) && is_endless_count(expr->args[2]) && !is_endless_count(expr->args[1])) {
        swap_zip_with(program, *expr);
      }
    });
  }
}

}  // namespace lazuli::core
