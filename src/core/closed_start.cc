#include "core/closed_start.h"

#include <absl/container/flat_hash_set.h>

#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostNumbers = 16;  // At one exit.

bool is_join(const Binding& binding) {
  return binding.var->usage.is_join && binding.value->kind == Kind::Lam;
}

class Cutter {
 public:
  Cutter(Program& program, const Expr* whole) : program_(program) {
    for (const Var* var : free_variables(whole)) outside_.insert(var);
  }

  // Whether the start can take this node, and end somewhere in each of its tails.
  bool can_enter(const Expr* expr) {
    bool can = true;
    const auto tail = [&](const Expr* next) { can = can && (can_enter(next) || can_leave(next)); };
    if (is_let(expr)) {
      for (const Binding& binding : expr->bindings) {
        if (is_join(binding)) {
          tail(binding.value->body);
        } else {
          can = can && is_closed(binding.value);
        }
      }
      tail(expr->body);
    } else if (expr->kind == Kind::Case) {
      can = is_closed(expr->body) && !runs_action(expr);
      for (const Alt& alt : expr->alts) tail(alt.body);
    } else {
      can = expr->kind == Kind::App && head_of(expr) != nullptr && head_of(expr)->usage.is_join &&
            is_closed(expr);
    }
    if (can) entered_.insert(expr);
    return can;
  }

  void cut(Expr*& expr, std::vector<Alt>& exits) {
    if (!entered_.contains(expr)) return leave(expr, exits);
    for (Binding& binding : expr->bindings) {
      if (is_join(binding)) cut(binding.value->body, exits);
    }
    if (is_let(expr)) cut(expr->body, exits);
    for (Alt& alt : expr->alts) cut(alt.body, exits);
  }

 private:
  [[nodiscard]] bool is_closed(const Expr* expr) const {
    return std::ranges::none_of(free_variables(expr), [&](const Var* var) { return outside_.contains(var); });
  }

  [[nodiscard]] std::vector<Var*> live_at(const Expr* expr) const {
    std::vector<Var*> live = free_variables(expr);
    std::erase_if(live, [&](const Var* var) { return outside_.contains(var); });
    return live;
  }

  [[nodiscard]] bool can_leave(const Expr* expr) const {
    const std::vector<Var*> live = live_at(expr);
    return live.size() <= kMostNumbers && std::ranges::count(live, Rep::Pointer, &Var::rep) == 0;
  }

  void leave(Expr*& expr, std::vector<Alt>& exits) {
    const std::vector<Var*> live = live_at(expr);
    std::vector<Field> fields;
    std::vector<std::pair<Var*, Var*>> renaming;
    Alt& exit = exits.emplace_back(Alt{.kind = Alt::Kind::Con, .vars = clone_vars(program_, live)});
    for (size_t i = 0; i < live.size(); ++i) {
      fields.push_back({live[i]->rep, true});
      renaming.emplace_back(live[i], exit.vars[i]);
    }
    if (type_ == nullptr) type_ = program_.new_type("Exit");
    exit.constructor = program_.add_constructor(type_, "Exit", std::move(fields));
    exit.body = clone(program_, expr, renaming);
    expr = program_.con(exit.constructor, refs(program_, live));
  }

  Program& program_;
  DataType* type_ = nullptr;
  absl::flat_hash_set<const Var*> outside_;
  absl::flat_hash_set<const Expr*> entered_;
};

}  // namespace

std::optional<ClosedStart> cut_closed_start(Program& program, Expr* expr) {
  Cutter cutter(program, expr);
  if (!cutter.can_enter(expr)) return std::nullopt;
  ClosedStart parts{expr};
  cutter.cut(parts.start, parts.exits);
  return parts;
}

}  // namespace lazuli::core
