#include "core/inlining.h"

#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

// In the units of code_size.
constexpr size_t kOnlyCallSize = 300;  // A function this small moves to its only call.
constexpr size_t kFoldingJoinSize = 60;
constexpr size_t kColdSize = 14;
constexpr size_t kLargestSize = 1000;
constexpr size_t kLiteralGain = 12;
constexpr size_t kLiteralListGain = 30;  // Unrolls a loop.
constexpr size_t kFunctionGain = 300;    // Specialises a higher-order function.
constexpr size_t kListGain = 300;        // Fuses a producer with a consumer.

struct Limits {
  size_t jump_size = 0;  // A join point this small is copied to each jump.
  size_t call_size = 0;  // A function this small is copied to each call.
  size_t constructor_gain = 0;
};

// Copying code copies its uses of lists, and a list that is used twice does not fuse. So little is copied at
// first.
constexpr Limits kWhileFusing{2, 14, 12};
constexpr Limits kAfterFusing{8, 30, 40};

class Student {
 public:
  Student(const Expr* lambda, Guidance& guidance) : lambda_(lambda), guidance_(guidance) {}

  void uses(const Expr* expr) {
    if (expr->kind == Kind::Case && !expr->alts.empty()) {
      note(expr->body, &Interest::constructor);
      note(expr->body, &Interest::literal);
      for (const Var* field : expr->alts[0].vars) {
        if (field->usage.most_args > 0) note(expr->body, &Interest::function);
      }
    } else if (expr->kind == Kind::Prim) {
      for (const Expr* arg : expr->args) note(arg, &Interest::literal);
    } else if (expr->kind == Kind::App) {
      note(expr->body, &Interest::function);
      const Var* head = head_of(expr);
      if (head != nullptr && head->is_global && head->role == Role::None) {
        for (const Expr* arg : expr->args) note(arg, &Interest::function);
      }
      if (head != nullptr && head->role == Role::Foldr && expr->args.size() >= 3) {
        note(expr->args[0], &Interest::function);
        note(expr->args[2], &Interest::list);
        guidance_.folds = true;
      }
    }
  }

  void results(const Expr* expr) {
    if (is_let(expr)) {
      for (const Binding& binding : expr->bindings) {
        if (binding.var->usage.is_join && binding.value->kind == Kind::Lam) results(binding.value->body);
      }
      results(expr->body);
    }
    for (const Alt& alt : expr->alts) results(alt.body);
    const Var* head = head_of(expr);
    Interest& result = guidance_.result;
    result.constructor |= expr->kind == Kind::Con;
    result.function |= expr->kind == Kind::Lam;
    result.list |= head != nullptr && builds_list(head->role);
  }

 private:
  void note(const Expr* expr, bool Interest::* use) {
    if (expr->kind != Kind::Var) return;
    const auto found = std::ranges::find(lambda_->params, expr->var);
    if (found != lambda_->params.end()) guidance_.params[found - lambda_->params.begin()].*use = true;
  }

  const Expr* lambda_;
  Guidance& guidance_;
};

size_t gain(const Interest& wanted, const Interest& known, const Limits& limits) {
  return (wanted.constructor && known.constructor ? limits.constructor_gain : 0) +
         (wanted.literal && known.literal ? kLiteralGain : 0) +
         (wanted.function && known.function ? kFunctionGain : 0) +
         (wanted.list && known.list ? kListGain : 0) +
         (wanted.list && known.constructor ? kLiteralListGain : 0);
}

}  // namespace

Guidance study(const Expr* lambda) {
  Guidance guidance{.size = code_size(lambda->body, kLargestSize)};
  guidance.params.resize(lambda->params.size());
  if (guidance.size > kLargestSize) return guidance;
  Student student(lambda, guidance);
  for_each_node(static_cast<const Expr*>(lambda->body), [&](const Expr* node) { student.uses(node); });
  student.results(lambda->body);
  return guidance;
}

bool should_inline(const Var* function, const Guidance& guidance, const CallSite& site) {
  if (guidance.size > kLargestSize) return false;
  if (site.is_cold && (guidance.size > kColdSize || guidance.folds || guidance.result.list)) return false;
  if (function->inlining == Inlining::Always && site.phase != Phase::Own) return true;
  if (site.phase == Phase::Own &&
      (function->hides_invariant || (function->is_global && function->is_library)))
    return true;
  const Usage& usage = function->usage;
  if (usage.count == 1 && !usage.is_copied && !is_loop_exit(function) && guidance.size <= kOnlyCallSize)
    return true;
  // A copy would keep a list from fusing, unless that is the argument.
  if (usage.is_join && guidance.folds) {
    return site.phase == Phase::Fusion && usage.count == 2 && guidance.size <= kFoldingJoinSize &&
           guidance.params.size() == 1 && guidance.params[0].list;
  }
  const Limits& limits = site.phase < Phase::Main ? kWhileFusing : kAfterFusing;
  size_t allowance = (usage.is_join ? limits.jump_size : limits.call_size) + guidance.params.size() / 2;
  for (size_t i = 0; i < guidance.params.size(); ++i)
    allowance += gain(guidance.params[i], site.args[i], limits);
  allowance += gain(site.result, guidance.result, limits);
  return guidance.size <= allowance;
}

}  // namespace lazuli::core
