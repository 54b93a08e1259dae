#include "core/small_items.h"

#include <absl/container/flat_hash_map.h>

#include "core/kept_lists.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

class ItemJudge {
 public:
  ItemJudge(const Expr* list, LongWork& work) : work_(work) {
    for_each_node(list, [&](const Expr* node) {
      for (const auto& [var, value] : node->bindings) locals_[var] = value;
    });
  }

  bool has_small_items(const Expr* list) {
    if (--steps_left_ < 0) return false;
    list = after_lets(resolve(list));
    if (list->kind == Kind::Con) return list->args.empty();
    if (list->kind == Kind::Case)
      return std::ranges::all_of(list->alts, [&](const Alt& alt) { return has_small_items(alt.body); });
    const Var* head = head_of(list);
    if (head == nullptr || !head->is_library || !gives_list(list) || list->args.empty()) return false;
    if (makes_range(head)) return true;
    if (head->role == Role::Build) return builds_small_items(resolve(list->args[0]));
    const bool keeps_them_small =
        is_one_of(head, {"filter", "tail", "init", "take", "drop", "takeWhile", "dropWhile"}) ||
        (is_one_of(head, {"map", "mapMaybe"}) && is_small(list->args[0], 1));
    return keeps_them_small && has_small_items(list->args.back());
  }

 private:
  const Expr* resolve(const Expr* expr) {
    const auto local = expr->kind == Kind::Var ? locals_.find(expr->var) : locals_.end();
    return local == locals_.end() ? expr : local->second;
  }

  // When it is given so many more arguments.
  bool is_small(const Expr* expr, size_t args) {
    if (--steps_left_ < 0) return false;
    expr = resolve(expr);
    const Expr* last = after_lets(expr);
    if (last->kind == Kind::Lam && last->params.size() == args) return is_small(last->body, 0);
    if (last->kind == Kind::Con)
      return std::ranges::all_of(last->args, [&](const Expr* field) { return is_small(field, 0); });
    const Var* head = head_of(last);
    if (head != nullptr && head->yield.kind == Yield::Kind::Number &&
        head->yield.args == last->args.size() + args)
      return true;
    if (args > 0) return head != nullptr && head->is_global && !work_.may_loop(expr);
    const bool mentions_work = std::ranges::any_of(free_variables(expr), [&](const Var* var) {
      return locals_.contains(var) && !is_small(locals_[var], 0);
    });
    return !mentions_work && !work_.may_loop(expr) && !work_.is_expensive(expr);
  }

  // Of a comprehension.
  bool builds_small_items(const Expr* lambda) {
    bool is_so = lambda->kind == Kind::Lam;
    for_each_node(lambda, [&](const Expr* node) {
      const Var* head = is_so && node->kind == Kind::App ? head_of(node) : nullptr;
      if (head == nullptr) return;
      if (head == lambda->params[0]) is_so = is_small(node->args[0], 0);
      if (head->role == Role::Foldr) is_so = node->args.size() == 3 && has_small_items(node->args[2]);
    });
    return is_so;
  }

  LongWork& work_;
  int steps_left_ = 1000;
  absl::flat_hash_map<const Var*, const Expr*> locals_;
};

}  // namespace

bool has_small_items(const Expr* list, LongWork& work) {
  constexpr size_t kMostSize = 400;
  return code_size(list, kMostSize) <= kMostSize && ItemJudge(list, work).has_small_items(list);
}

}  // namespace lazuli::core
