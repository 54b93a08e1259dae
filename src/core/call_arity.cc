// Marks a lambda one-shot if every closure that is made of it is called at most once. Arity can then move
// work inside it, which turns a loop in a state or reader monad into a plain one.
//
//   go = \x -> let y = work x; rest = go (x + 1) in \s -> rest (s + y)        go 0 start
//
// It finds how many arguments each variable is always passed, counting those that its context will pass once.
// That holds for a function's result at each call, and for a thunk's value if the thunk is used once. The
// counts start high and fall until they agree. This is Breitner's Call Arity, without the graph of calls.
#include <absl/container/flat_hash_set.h>

#include "core/dependencies.h"
#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"
#include "core/use_count.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostArgs = 30;

class CallArity {
 public:
  bool run(Program& program) {
    const std::vector<BindingGroup> groups = dependency_groups(program.globals);
    note(program.entry, 0);
    for (size_t i = groups.size(); i-- > 0;) {
      do {
        has_fallen_ = false;
        for (const Binding& binding : groups[i].bindings) bind(binding, false);
      } while (has_fallen_);
    }
    bool is_useful = false;
    for (const Expr* lambda : called_once_) {
      for (Var* param : lambda->params) is_useful |= !std::exchange(param->is_one_shot, true);
    }
    return is_useful;
  }

 private:
  struct Passed {
    size_t args = kMostArgs;
    bool is_relied_on = false;
  };

  void note(const Var* var, size_t args) {
    Passed& passed = passed_[var];
    has_fallen_ |= args < passed.args && passed.is_relied_on;
    passed.args = std::min(passed.args, args);
  }

  void bind(const Binding& binding, bool is_used_once) {
    const auto& [var, value] = binding;
    passed_[var].is_relied_on = true;
    const size_t args = passed_[var].args;
    if (value->kind != Kind::Lam) return visit(value, is_used_once ? args : 0);
    visit(value->body, args - std::min(args, value->params.size()));
  }

  bool is_single_use(const Expr* let) {
    const auto& [var, value] = let->bindings[0];
    if (let->kind != Kind::Let || value->kind == Kind::Lam || passed_[var].args == 0) return false;
    return is_used_once(var, let->body, [&](const Expr* lambda) { return called_once_.contains(lambda); });
  }

  // The value of `expr` is given so many arguments, at most once.
  void visit(const Expr* expr, size_t args) {
    for (const Expr* arg : expr->args) visit(arg, 0);
    for (const Alt& alt : expr->alts) visit(alt.body, args);
    if (expr->kind == Kind::Var) {
      note(expr->var, args);
    } else if (expr->kind == Kind::App) {
      visit(expr->body, args + expr->args.size());
    } else if (expr->kind == Kind::Case) {
      visit(expr->body, 0);
    } else if (expr->kind == Kind::Lam) {
      const bool is_once = args >= expr->params.size();
      if (is_once) {
        called_once_.insert(expr);
      } else {
        called_once_.erase(expr);
      }
      visit(expr->body, is_once ? args - expr->params.size() : 0);
    } else if (is_let(expr)) {
      visit(expr->body, args);
      for (const Binding& binding : expr->bindings) bind(binding, is_single_use(expr));
    }
  }

  VarTable<Passed> passed_;
  absl::flat_hash_set<const Expr*> called_once_;
  bool has_fallen_ = false;
};

}  // namespace

bool mark_one_shot_lambdas(Program& program) { return CallArity().run(program); }

}  // namespace lazuli::core
