// Puts a barrier after each call of an IO action that may write or end the job, so that nothing which follows
// is evaluated before the call.
//
//   case f x of Outcome t i r -> b   =>   case f x of Outcome t i r -> case Lazy 0 of _ -> b
//
// An action may do so if it is unknown, holds a barrier, or calls one that may. This runs before the first
// split, which hides the Outcomes.

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

class Barriers {
 public:
  explicit Barriers(Program& program) : program_(program) {}

  void run() {
    std::vector<Binding> functions = program_.globals;
    std::vector<Expr*> runs;
    for (const Binding& global : program_.globals) {
      for_each_node(global.value, [&](Expr* node) {
        functions.insert(functions.end(), node->bindings.begin(), node->bindings.end());
        if (runs_action(node)) runs.push_back(node);
      });
    }
    std::erase_if(functions, [](const Binding& binding) { return binding.value->kind != Kind::Lam; });
    find_actors(functions);
    std::erase_if(runs, [&](const Expr* node) {
      return !may_act(node->body, [&](const Var* callee) { return known_[callee].may_act; });
    });
    for (Expr* node : runs) {
      Expr* barrier = program_.prim(Primitive::Lazy, {dummy(program_, Rep::Pointer)});
      node->alts[0].body = force(program_, barrier, program_.new_var("barrier"), node->alts[0].body);
    }
  }

 private:
  struct Function {
    size_t arity = 0;
    bool may_act = false;
    std::vector<const Var*> callers;
  };

  void find_actors(const std::vector<Binding>& functions) {
    for (const auto& [var, value] : functions) known_[var].arity = value->params.size();
    std::vector<const Var*> found;
    for (const Binding& function : functions) {
      const auto note_call = [&](const Var* callee) {
        known_[callee].callers.push_back(function.var);
        return false;
      };
      if (may_act(function.value->body, note_call)) found.push_back(function.var);
    }
    while (!found.empty()) {
      Function& function = known_[found.back()];
      found.pop_back();
      if (!std::exchange(function.may_act, true))
        found.insert(found.end(), function.callers.begin(), function.callers.end());
    }
  }

  // Takes `expr` to give an Outcome, and asks `callee_may_act` about each known action that it calls.
  bool may_act(const Expr* expr, const auto& callee_may_act) {
    while (is_let(expr)) expr = expr->body;
    if (expr->kind == Kind::Var) return true;
    if (expr->kind == Kind::App) {
      const Var* head = head_of(expr);
      return head == nullptr || known_[head].arity != expr->args.size() || callee_may_act(head);
    }
    if (expr->kind != Kind::Case) return false;
    return is_barrier(expr->body) || (runs_action(expr) && may_act(expr->body, callee_may_act)) ||
           std::ranges::any_of(expr->alts, [&](const Alt& alt) { return may_act(alt.body, callee_may_act); });
  }

  Program& program_;
  VarTable<Function> known_;
};

}  // namespace

void add_action_barriers(Program& program) { Barriers(program).run(); }

}  // namespace lazuli::core
