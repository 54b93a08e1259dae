// Backtracking is often two functions: one tries a move, and the other loops over the moves. Most tries end
// at once, so the first is marked INLINE. Then there is a call for each move that is made, and not for each
// that is tried.
//
//   try = \m -> when (legal m) (... descend ...);  descend = \d -> mapM_ try moves
#include "core/dependencies.h"
#include "core/long_work.h"
#include "core/passes.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

constexpr size_t kMostSize = 300;
constexpr size_t kMostCopies = 3;

bool mentions(const Expr* expr, const Var* var) {
  bool found = false;
  for_each_node(expr, [&](const Expr* node) { found |= is_var(node, var); });
  return found;
}

// A spark's function is left alone, since its name and its size matter to the scheduler.
bool makes_sparks(const Expr* expr) {
  bool found = false;
  for_each_node(expr, [&](const Expr* node) {
    found |= node->kind == Kind::Var && node->var->name.starts_with("Control.Parallel.");
  });
  return found;
}

// Whether `expr` gives a loop of the library something that mentions `step`.
bool loops_over(const Expr* expr, const Var* step, LongWork& work) {
  bool found = false;
  for_each_node(expr, [&](const Expr* let) {
    if (let->kind != Kind::Let || !mentions(let->bindings[0].value, step)) return;
    const Expr* call = let->body;
    while (call->kind == Kind::Let) call = call->body;
    const Var* loop = call->kind == Kind::App ? head_of(call) : nullptr;
    found |=
        loop != nullptr && loop->is_global && is_library(loop) && work.may_loop(loop) &&
        std::ranges::any_of(call->args, [&](const Expr* arg) { return is_var(arg, let->bindings[0].var); });
  });
  return found;
}

void mark_step(const std::vector<Binding>& group, LongWork& work) {
  const auto is_plain = [](const Binding& one) {
    return one.value->kind == Kind::Lam && one.var->inlining == Inlining::Auto &&
           code_size(one.value, kMostSize) <= kMostSize && !mentions(one.value, one.var) &&
           !makes_sparks(one.value);
  };
  if (group.size() != 2 || !std::ranges::all_of(group, is_plain)) return;
  for (size_t i = 0; i < 2; ++i) {
    const Binding& step = group[i];
    const Binding& other = group[1 - i];
    if (step.var->usage.count <= kMostCopies && loops_over(other.value, step.var, work) &&
        !loops_over(step.value, other.var, work)) {
      step.var->inlining = Inlining::Always;
    }
  }
}

}  // namespace

void inline_loop_steps(Program& program) {
  LongWork work(program);
  for (const BindingGroup& group : dependency_groups(program.globals)) {
    if (is_library(group.bindings[0].var)) continue;
    mark_step(group.bindings, work);
    for (const Binding& global : group.bindings) {
      for_each_node(global.value, [&](const Expr* node) { mark_step(node->bindings, work); });
    }
  }
}

}  // namespace lazuli::core
