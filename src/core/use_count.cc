#include "core/use_count.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "core/terms.h"

namespace lazuli::core {

namespace {

constexpr int kMostSteps = 4000;
constexpr int kMany = 2;

// Counts how often running an expression may use one variable.
class Counter {
 public:
  Counter(const Var* var, LambdaTest is_called_once) : is_called_once_(is_called_once) { uses_[var] = {1}; }

  int count(const Expr* expr) {
    if (--steps_ < 0) return kMany;
    if (expr->kind == Kind::Lam) {
      const int inside = count(expr->body);
      return inside == 0 || is_called_once_(expr) ? inside : kMany;
    }
    if (expr->kind == Kind::Let) bind(expr->bindings[0]);
    if (expr->kind == Kind::LetRec && !bind_recursive(expr->bindings)) return kMany;
    int most = 0;
    for (const Alt& alt : expr->alts) most = std::max(most, count(alt.body));
    for (const Expr* arg : expr->args) most += count(arg);
    if (const Var* head = head_of(expr)) {
      most += occurrence(head, expr->args.size());
    } else if (expr->body != nullptr) {
      most += count(expr->body);
    }
    return std::min(most, kMany);
  }

 private:
  // What each occurrence of a variable stands for.
  struct Uses {
    int count = 0;
    size_t arity = 0;
  };

  int occurrence(const Var* var, size_t args) {
    const auto found = uses_.find(var);
    if (found == uses_.end() || found->second.count == 0) return 0;
    return args < found->second.arity ? kMany : found->second.count;
  }

  int bind(const Binding& binding) {
    const auto& [var, value] = binding;
    const int uses = count(value->kind == Kind::Lam ? value->body : value);
    uses_[var] = {uses, value->params.size()};
    return uses;
  }

  bool bind_recursive(const std::vector<Binding>& bindings) {
    for (const Binding& binding : bindings) uses_.erase(binding.var);
    if (std::ranges::all_of(bindings, [&](const Binding& binding) { return bind(binding) == 0; }))
      return true;
    return bindings.size() == 1 && bindings[0].value->kind == Kind::Lam && bind(bindings[0]) < kMany;
  }

  LambdaTest is_called_once_;
  absl::flat_hash_map<const Var*, Uses> uses_;
  int steps_ = kMostSteps;
};

}  // namespace

bool is_used_once(const Var* var, const Expr* scope, LambdaTest is_called_once) {
  return Counter(var, is_called_once).count(scope) < kMany;
}

}  // namespace lazuli::core
