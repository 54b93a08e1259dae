#include "core/kept_lists.h"

#include "core/traverse.h"

namespace lazuli::core {
namespace {

bool may_skip_items(const Expr* list) {
  static constexpr auto kSkippers = std::to_array<std::string_view>(
      {"Lazuli.List.filter", "Lazuli.List.drop", "Data.Maybe.", "Data.List.findIndices",
       "Data.List.elemIndices", "Control.Monad.guard"});
  bool skips = false;
  for_each_node(list, [&](const Expr* node) {
    skips = skips || node->alts.size() > 1 ||
            (node->kind == Kind::Var && node->var->is_library &&
             std::ranges::any_of(kSkippers,
                                 [&](std::string_view name) { return node->var->name.starts_with(name); }));
  });
  return skips;
}

bool only_trims(const Expr* list) {
  const Var* head = head_of(after_lets(list));
  return is_library_name(head, "Lazuli.List.tail") || is_library_name(head, "Lazuli.List.init") ||
         is_library_name(head, "Lazuli.List.drop");
}

void mark_sources(const Expr* expr, LongWork& work, Remade sources) {
  for (const auto& [var, value] : expr->bindings) {
    var->is_remade =
        gives_list(value) && (sources == Remade::All || work.makes_list(value) || only_trims(value));
    if (var->is_remade || (value->kind == Kind::Lam && is_one_shot(value)))
      mark_sources(value, work, sources);
  }
  if (is_let(expr) || expr->kind == Kind::Lam) mark_sources(expr->body, work, sources);
  for (const Alt& alt : expr->alts) mark_sources(alt.body, work, sources);
}

}  // namespace

KeptList keep_start(Program& program, Expr* list, int64_t most_items, LongWork& work, Remade sources) {
  mark_sources(list, work, sources);
  Var* make = program.new_var("make");
  make->inlining = Inlining::Never;
  Expr* most = program.con(program.word_box, {program.word(most_items)});
  Var* kept = program.new_var("kept");
  return {
      .shared = {{{make, program.lam({program.new_var("_")}, list)},
                  {kept, program.app(program.ref(program.spares.keep_start), {most, program.ref(make)})}}},
      .reader =
          program.app(program.ref(program.spares.recall), {most, program.ref(kept), program.ref(make)})};
}

bool recalls_list(const Program& program, const Expr* expr) {
  expr = after_lets(expr);
  return expr->kind == Kind::App && is_var(expr->body, program.spares.recall);
}

bool gives_list(const Expr* expr) {
  expr = after_lets(expr);
  const Var* head = head_of(expr);
  return head != nullptr && head->yield.kind == Yield::Kind::List && head->yield.args == expr->args.size();
}

bool is_costly_list(const Expr* list, LongWork& work) {
  if (makes_range(head_of(after_lets(list)))) return false;
  return may_skip_items(list) || work.has_costly_items(list);
}

}  // namespace lazuli::core
