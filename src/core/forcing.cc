// It runs the expression by name. A case on a value that is not known takes every alternative.
#include "core/forcing.h"

#include <deque>

namespace lazuli::core {
namespace {

constexpr int kMostSteps = 600;

struct Scope;

struct Closure {
  const Expr* expr = nullptr;  // Null if the value is not known.
  const Scope* scope = nullptr;
};

struct Scope {
  const Var* var;
  Closure value;
  const Scope* outer;
};

// An argument, or else a case that waits for its scrutinee.
struct Frame {
  Closure closure;
  bool is_argument;
  const Frame* next;
};

class Runner {
 public:
  Runner(const Var* target, VarTable<const Expr*>& definitions)
      : target_(target), definitions_(definitions) {}

  bool run(Closure closure, const Frame* stack) {
    if (--steps_left_ < 0) return false;
    auto [expr, scope] = closure;
    if (expr == nullptr) return take_every_path(stack);
    switch (expr->kind) {
      case Kind::Var:
        for (; scope != nullptr; scope = scope->outer) {
          if (scope->var == expr->var) return run(scope->value, stack);
        }
        return expr->var == target_ || run({definitions_[expr->var]}, stack);
      case Kind::App:
        for (size_t i = expr->args.size(); i-- > 0;) stack = push({{expr->args[i], scope}, true, stack});
        return run({expr->body, scope}, stack);
      case Kind::Lam:
        for (const Var* param : expr->params) {
          if (stack == nullptr || !stack->is_argument) return false;
          scope = bind(param, stack->closure, scope);
          stack = stack->next;
        }
        return run({expr->body, scope}, stack);
      case Kind::Let:
      case Kind::LetRec:
        return run({expr->body, bind_all(expr->bindings, scope)}, stack);
      case Kind::Case:
        return !runs_action(expr) && run({expr->body, scope}, push({closure, false, stack}));
      case Kind::Con:
        return select(closure, stack);
      case Kind::Prim:
        return expr->primitive == Primitive::Raise || (!is_barrier(expr) && take_every_path(stack));
      default:
        return take_every_path(stack);
    }
  }

 private:
  const Frame* push(const Frame& frame) { return &frames_.emplace_back(frame); }
  const Scope* bind(const Var* var, Closure value, const Scope* outer) {
    return &scopes_.emplace_back(var, value, outer);
  }

  const Scope* bind_all(const std::vector<Binding>& bindings, const Scope* scope) {
    const size_t first = scopes_.size();
    for (const auto& [var, value] : bindings) scope = bind(var, {value}, scope);
    for (size_t i = first; i < scopes_.size(); ++i) scopes_[i].value.scope = scope;
    return scope;
  }

  bool select(Closure value, const Frame* stack) {
    if (stack == nullptr || stack->is_argument) return false;
    const std::vector<Alt>& alts = stack->closure.expr->alts;
    const auto alt = std::ranges::find_if(alts, [&](const Alt& each) {
      return each.kind == Alt::Kind::Default || each.constructor == value.expr->constructor;
    });
    return alt != alts.end() && enter(*alt, value, stack);
  }

  bool take_every_path(const Frame* stack) {
    while (stack != nullptr && stack->is_argument) stack = stack->next;
    return stack != nullptr && std::ranges::all_of(stack->closure.expr->alts,
                                                   [&](const Alt& alt) { return enter(alt, {}, stack); });
  }

  bool enter(const Alt& alt, Closure value, const Frame* stack) {
    const Scope* scope = bind(stack->closure.expr->var, value, stack->closure.scope);
    for (size_t i = 0; i < alt.vars.size(); ++i)
      scope = bind(alt.vars[i], {value.expr != nullptr ? value.expr->args[i] : nullptr, value.scope}, scope);
    return run({alt.body, scope}, stack->next);
  }

  const Var* target_;
  VarTable<const Expr*>& definitions_;
  std::deque<Scope> scopes_;
  std::deque<Frame> frames_;
  int steps_left_ = kMostSteps;
};

}  // namespace

bool forces_soon(const Expr* expr, const Var* target, VarTable<const Expr*>& definitions) {
  return Runner(target, definitions).run({expr}, nullptr);
}

}  // namespace lazuli::core
