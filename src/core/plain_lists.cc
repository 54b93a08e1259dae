#include "core/plain_lists.h"

#include <absl/container/flat_hash_set.h>

#include <initializer_list>
#include <string_view>

#include "core/traverse.h"

namespace lazuli::core {

namespace {

bool is_one_of(const Var* var, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names, [&](std::string_view name) { return is_library_name(var, name); });
}

// It calls its first argument for each item.
bool maps(const Var* var) {
  return is_one_of(var, {"Lazuli.List.map", "Lazuli.Monad.Functor.[].fmap", "Lazuli.Monad.<$>@[]",
                         "Data.Foldable.Foldable.foldMap@[]@[]"});
}

bool joins_lists(const Var* var) {
  return is_one_of(var, {"Lazuli.List.++", "Data.Foldable.msum@[]@[]", "Data.Foldable.asum@[]@[]"});
}

const Expr* after_lets(const Expr* expr) {
  while (is_let(expr)) expr = expr->body;
  return expr;
}

// Such a function may cost anything. A one-shot parameter is the `cons` of a `build`.
bool calls_unseen_function(const Expr* expr) {
  absl::flat_hash_set<const Var*> seen;
  std::vector<const Var*> called;
  for_each_node(expr, [&](const Expr* node) {
    for (const auto& [var, value] : node->bindings) {
      if (after_lets(value)->kind == Kind::Lam) seen.insert(var);
    }
    if (node->kind == Kind::App) called.push_back(head_of(maps(head_of(node)) ? node->args[0] : node));
  });
  return std::ranges::any_of(called, [&](const Var* var) {
    return var != nullptr && !var->is_global && !var->is_one_shot && !seen.contains(var);
  });
}

}  // namespace

bool takes_only_numbers(const Expr* expr) {
  const auto is_numeric = [](const Var* var) {
    return var != nullptr && var->is_library &&
           (var->name.starts_with("Lazuli.Enum.Enum.") || var->name.starts_with("Lazuli.Num.Num.") ||
            var->name.starts_with("Lazuli.Real.Integral."));
  };
  absl::flat_hash_set<const Var*> outer;
  for (const Var* var : free_variables(expr)) {
    if (!var->is_global) outer.insert(var);
  }
  const auto is_outer = [&](const Expr* node) {
    return node->kind == Kind::Var && outer.contains(node->var);
  };
  ptrdiff_t other_uses = 0;
  for_each_node(expr, [&](const Expr* node) {
    if (is_outer(node)) ++other_uses;
    if (node->kind == Kind::App && is_numeric(head_of(node)))
      other_uses -= std::ranges::count_if(node->args, is_outer);
  });
  return other_uses == 0;
}

void PlainLists::note(const Binding& global) {
  const auto& [var, value] = global;
  if (var->is_library) {
    const bool is_range = var->name.starts_with("Lazuli.Enum.Enum.") && work_.makes_list(value);
    makes_plain_list_[var] = is_range || builds_list(var->role) || maps(var) || joins_lists(var);
  } else if (value->kind == Kind::Lam && var->inlining != Inlining::Never) {
    makes_plain_list_[var] = is_plain(value->body);
  }
}

bool PlainLists::only_maps_and_filters(const Expr* expr) {
  bool fuses = true;
  for_each_node(expr, [&](const Expr* node) {
    const Var* global = node->kind == Kind::Var && node->var->is_global ? node->var : nullptr;
    const bool is_other = global != nullptr && (work_.may_loop(global) || work_.makes_list(node)) &&
                          !makes_plain_list_[global] && !is_library_name(global, "Lazuli.List.filter");
    fuses = fuses && !is_other && node->kind != Kind::LetRec;
  });
  return fuses;
}

bool PlainLists::is_plain(const Expr* expr) {
  const Var* head = head_of(after_lets(expr));
  if (head == nullptr || !makes_plain_list_[head] || calls_unseen_function(expr)) return false;
  bool is_cheap = true;
  for_each_node(expr, [&](const Expr* node) {
    const Var* global = node->kind == Kind::Var && node->var->is_global ? node->var : nullptr;
    const bool is_long = global != nullptr && work_.may_loop(global) && global->role == Role::None &&
                         !makes_plain_list_[global];
    is_cheap = is_cheap && !is_long && node->kind != Kind::LetRec && node->alts.size() <= 1;
  });
  return is_cheap;
}

}  // namespace lazuli::core
