// Gives each consumer of a cheap list its own copy of the producer, with which it fuses. Making such an item
// again costs no more than reading it from a cell.
//
//   let ys = build g in ... foldr k z ys ...   =>   let ys = build g in ... foldr k z (build g) ...
//
// A list is cheap if each step does a little arithmetic and gives an item. It must also use all of whatever
// it takes apart: its inputs now live as long as it did, and a field that it skips could hold anything.
//
// A list that is also kept is remade only if it is a range. A fold over it may be there to evaluate it, in a
// spark.
#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

constexpr size_t kMostSize = 70;
constexpr size_t kMostCopies = 12;
constexpr size_t kMostRangeTests = 2;

bool is_fold(const Expr* expr) {
  const Var* head = expr->kind == Kind::App ? head_of(expr) : nullptr;
  return head != nullptr && head->role == Role::Foldr && expr->args.size() >= 3;
}

bool is_kept(const Var* var) { return var->rep != Rep::Pointer || var->usage.count > 0; }

// The lambda that is given to `build`.
class Producer {
 public:
  explicit Producer(const Expr* lambda)
      : cons_(lambda->params[0]), nil_(lambda->params[1]), body_(lambda->body) {}

  bool is_cheap() { return has_cheap_steps(body_); }

 private:
  bool has_cheap_steps(const Expr* expr) {
    if (expr->kind == Kind::Case && expr->alts.empty()) return true;
    for (const auto& [var, value] : expr->bindings) {
      if (value->kind == Kind::Lam || var->usage.is_join) own_.push_back(var);
      if (value->kind == Kind::Lam && !var->usage.is_join && !gives_an_item(value)) return false;
    }
    bool is_cheap = is_cheap_step(expr);
    for_each_child(*expr, [&](const Expr* child) { is_cheap = is_cheap && has_cheap_steps(child); });
    return is_cheap;
  }

  [[nodiscard]] bool is_cheap_step(const Expr* expr) const {
    if (expr->kind == Kind::Prim)
      return is_droppable(expr) && info(expr->primitive).where == PrimitiveInfo::Where::Inline;
    if (is_fold(expr)) return is_own(head_of(expr->args[0]));
    if (expr->kind == Kind::App) return head_of(expr) == cons_ || is_own(head_of(expr));
    return std::ranges::all_of(expr->alts, [](const Alt& alt) {
      return alt.vars.empty() || (alt.constructor != nullptr && is_product(alt.constructor) &&
                                  std::ranges::all_of(alt.vars, is_kept));
    });
  }

  [[nodiscard]] bool is_own(const Var* var) const { return std::ranges::count(own_, var) > 0; }

  // Or ends the list.
  [[nodiscard]] bool gives_an_item(const Expr* expr) const {
    if (expr->kind == Kind::Lam)
      return std::ranges::all_of(expr->params, is_kept) && gives_an_item(expr->body);
    if (is_let(expr)) return !expr->bindings[0].var->usage.is_join && gives_an_item(expr->body);
    if (expr->kind == Kind::Case)
      return std::ranges::all_of(expr->alts, [&](const Alt& alt) { return gives_an_item(alt.body); });
    return head_of(expr) == cons_ || head_of(expr) == nil_;
  }

  const Var* cons_;
  const Var* nil_;
  const Expr* body_;
  std::vector<const Var*> own_;  // Its local functions.
};

bool is_cheap_list(const Binding& binding) {
  const auto& [var, value] = binding;
  if (value->kind != Kind::Let || var->inlining == Inlining::Never || var->usage.count > kMostCopies)
    return false;
  const auto& [name, lambda] = value->bindings[0];
  const Expr* call = value->body;
  if (call->kind != Kind::App || head_of(call) == nullptr || head_of(call)->role != Role::Build) return false;
  return is_var(call->args[0], name) && lambda->params.size() == 2 &&
         code_size(lambda, kMostSize) <= kMostSize && Producer(lambda).is_cheap();
}

class Remaker {
 public:
  explicit Remaker(Program& program) : program_(program) {
    for (const Binding& global : program.globals) {
      for_each_node(global.value, [&](const Expr* node) {
        if (is_fold(node) && head_of(node->args[2]) != nullptr) ++folds_[head_of(node->args[2])];
      });
    }
  }

  void visit(Expr*& expr) {
    if (expr->kind == Kind::Let) {
      Binding& binding = expr->bindings[0];
      const bool is_cheap =
          is_cheap_list(binding) && (is_range(binding.value) || only_folds_use(binding.var));
      visit(binding.value);
      if (is_cheap && code_size(binding.value, kMostSize) <= kMostSize) lists_[binding.var] = binding.value;
      return visit(expr->body);
    }
    for_each_child(*expr, [&](Expr*& child) { visit(child); });
    const Var* list = is_fold(expr) ? head_of(expr->args[2]) : nullptr;
    if (list == nullptr || lists_[list] == nullptr) return;
    Var* copy = clone_var(program_, list);
    expr->args[2] = program_.ref(copy);
    expr = program_.let(copy, clone(program_, lists_[list]), expr);
  }

 private:
  bool only_folds_use(const Var* list) { return folds_[list] == list->usage.count; }

  static bool is_range(const Expr* list) {
    size_t tests = 0;
    size_t increments = 0;
    for_each_node(list, [&](const Expr* node) {
      if (node->kind == Kind::Prim) ++(info(node->primitive).result == 'b' ? tests : increments);
    });
    return tests <= kMostRangeTests && increments <= 1 && !suspends_items(list);
  }

  // Such an item may be sparked, and a spark that its consumer does not share is garbage.
  static bool suspends_items(const Expr* list) {
    const Var* cons = list->bindings[0].value->params[0];
    std::vector<const Var*> thunks;
    std::vector<const Var*> items;
    for_each_node(list, [&](const Expr* node) {
      for (const Binding& binding : node->bindings) {
        if (is_thunk(binding)) thunks.push_back(binding.var);
      }
      if (node->kind == Kind::App && head_of(node) == cons) items.push_back(head_of(node->args[0]));
    });
    return std::ranges::find_first_of(items, thunks) != items.end();
  }

  Program& program_;
  VarTable<uint32_t> folds_;
  VarTable<const Expr*> lists_;
};

}  // namespace

void remake_lists(Program& program) {
  Remaker remaker(program);
  for (Binding& global : program.globals) remaker.visit(global.value);
}

}  // namespace lazuli::core
