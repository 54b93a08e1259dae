#include "core/long_work.h"

#include <array>
#include <string_view>

#include "core/dependencies.h"
#include "core/traverse.h"

namespace lazuli::core {

bool is_fused_by_ghc(const Var* global) {
  static constexpr std::array<std::string_view, 7> kExceptions = {
      "Lazuli.List.!!",  "Lazuli.List.lookup",  "Lazuli.Sort.",   "Data.List.permutations",
      "Data.List.group", "Data.List.intersect", "Data.List.inits"};
  return global->is_library && std::ranges::none_of(kExceptions, [&](std::string_view name) {
           return global->name.starts_with(name);
         });
}

LongWork::LongWork(const Program& program) {
  for (const BindingGroup& group : dependency_groups(program.globals)) {
    for (const auto& [var, value] : group.bindings) {
      fails_[var] = fails(value);
      is_quick_[var] = fails_[var] || !(group.is_recursive || may_loop(value));
      makes_list_[var] = builds_list(var->role) || (is_fused_by_ghc(var) && makes_list(value));
    }
  }
}

bool LongWork::is_expensive(const Expr* expr) {
  bool calls_local = false;
  for_each_node(expr, [&](const Expr* node) {
    calls_local |= node->kind == Kind::App && head_of(node) != nullptr && !head_of(node)->is_global;
  });
  return !is_value(expr) && !is_atom(expr) && (calls_local || may_loop(expr));
}

bool LongWork::makes_list(const Expr* expr) {
  if (expr->kind == Kind::Var) return makes_list_[expr->var];
  if (is_let(expr) || expr->kind == Kind::Lam || expr->kind == Kind::App) return makes_list(expr->body);
  return std::ranges::any_of(expr->alts, [&](const Alt& alt) { return makes_list(alt.body); });
}

bool LongWork::fails(const Expr* expr) {
  if (is_let(expr) || expr->kind == Kind::Lam || expr->kind == Kind::App) return fails(expr->body);
  if (expr->alts.size() == 1) return fails(expr->alts[0].body);
  if (expr->kind == Kind::Var) return fails_[expr->var];
  return expr->kind == Kind::Prim && expr->primitive == Primitive::Raise;
}

bool LongWork::has_long_step(const Expr* expr) {
  if (expr->kind == Kind::Var) return expr->var->is_global && may_loop(expr->var);
  bool found = expr->kind == Kind::LetRec ||
               (expr->kind == Kind::Prim && info(expr->primitive).where == PrimitiveInfo::Where::Runtime);
  for_each_child(*expr, [&](const Expr* child) {
    const bool is_continuation = child == expr->body || expr->alts.size() == 1;
    found = found || (is_continuation ? has_long_step(child) : may_loop(child));
  });
  return found;
}

}  // namespace lazuli::core
