// The simplifier's rules for common subexpressions.
//
//   case f a of x -> ... f a ...       =>  case f a of x -> ... x ...      also for a primitive without an
//   effect case x of C a b -> ... C a b ...   =>  case x of C a b -> ... x ...    in the last phase
//
// Only a result that a case has taken apart is shared. Sharing thunks could keep a list whole between two
// consumers, and an array that the library is still filling must not be shared at all.

#include <bit>

#include "core/simplifier.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostCandidates = 16;

bool same_atom(const Expr* a, const Expr* b) {
  return a->kind == b->kind && a->var == b->var && a->constructor == b->constructor && a->word == b->word &&
         std::bit_cast<uint64_t>(a->real) == std::bit_cast<uint64_t>(b->real) &&
         std::ranges::equal(a->args, b->args, same_atom);
}

bool same_computation(const Expr* a, const Expr* b) {
  return a->kind == b->kind && a->primitive == b->primitive && head_of(a) == head_of(b) &&
         std::ranges::equal(a->args, b->args, same_atom);
}

// The variable under which a call or a primitive is filed, or null.
const Var* key_of(const Expr* expr) {
  if (expr->kind != Kind::App && !is_droppable(expr)) return nullptr;
  const auto found = std::ranges::find(expr->args, Kind::Var, &Expr::kind);
  return found != expr->args.end() ? (*found)->var : nullptr;
}

}  // namespace

void Simplifier::assume_computed(const Expr* node) {
  const Expr* expr = node->body;
  const Var* key = key_of(expr);
  if (key == nullptr || node->alts.empty()) return;
  const Alt& alt = node->alts[0];
  if (expr->kind == Kind::App && node->var->rep == Rep::Pointer) {
    const Var* function = head_of(expr);
    if (alt.kind == Alt::Kind::Default || !function->is_global || function->is_library) return;
  }
  Expr* result =
      alt.kind == Alt::Kind::Tuple ? program_.tuple(refs(program_, alt.vars)) : program_.ref(node->var);
  const Computed* others = facts_[key].computed;
  assume(key).computed = &computed_.emplace_back(Computed{expr, result, others});
}

Expr* Simplifier::existing_result(const Expr* expr) {
  const Var* key = key_of(expr);
  const Computed* candidate = key != nullptr ? facts_[key].computed : nullptr;
  for (size_t i = 0; candidate != nullptr && i < kMostCandidates; ++i, candidate = candidate->next) {
    if (same_computation(candidate->expr, expr)) return program_.add(*candidate->result);
  }
  return nullptr;
}

// (x + k) - x and (x - k) - x, for a literal k. So a range such as [n, n - 1 .. 0] has a constant step.
Expr* Simplifier::known_difference(const Expr* left, const Expr* right) {
  if (left->kind != Kind::Var || right->kind != Kind::Var) return nullptr;
  const Computed* candidate = facts_[right->var].computed;
  for (size_t i = 0; candidate != nullptr && i < kMostCandidates; ++i, candidate = candidate->next) {
    const Expr* sum = candidate->expr;
    if (!is_var(candidate->result, left->var) || sum->kind != Kind::Prim) continue;
    const bool adds = sum->primitive == Primitive::Add;
    if ((!adds && sum->primitive != Primitive::Sub) || sum->args[1]->kind != Kind::Word) break;
    const auto amount = static_cast<uint64_t>(sum->args[1]->word);
    return program_.word(static_cast<int64_t>(adds ? amount : 0 - amount));
  }
  return nullptr;
}

Expr* Simplifier::existing_value(const Expr* expr) {
  if (expr->kind != Kind::Con || expr->args.empty() || expr->args[0]->kind != Kind::Var) return nullptr;
  Var* whole = facts_[expr->args[0]->var].whole;
  const Expr* value = whole != nullptr ? facts_[whole].value : nullptr;
  return value != nullptr && same_atom(expr, value) ? program_.ref(whole) : nullptr;
}

}  // namespace lazuli::core
