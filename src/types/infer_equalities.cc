// Equalities that hold in a scope: after the match of a GADT's constructor, or under a context with `~`.
//
// The store assumes them while the scope is checked: see type.h. What the scope then needs of outer Unknowns
// is not yet what they are: `u` may have to be `Int` there because it is `a`, and `a ~ Int`. So it is left as
// a debt, which is checked under the same assumptions as each enclosing binding ends. An Unknown that nothing
// else has settled by the end of its own binding becomes what the debt asks for. GHC refuses such a program.
//
// Core has no types, and the optimiser takes a variable to have one representation throughout. So whatever
// crosses the scope's border, and has a type that the equalities change, is converted: it goes through the
// identity function in their dictionaries, where the optimiser cannot follow unless it knows that they hold.
// That is a variable, a dictionary or the subject of a pattern on the way in, and the result on the way out.
#include <algorithm>

#include "types/inference.h"

namespace lazuli::types {

Inference::~Inference() {
  if (!refinements_.empty()) store_.retract(refinements_[0].start);
}

// Assumes the equalities among the first givens, if there are any, until solve_level().
void Inference::refine(size_t own_givens, Position position) {
  std::vector<Given> equalities;
  std::copy_if(givens_.begin(), givens_.begin() + static_cast<ptrdiff_t>(own_givens),
               std::back_inserter(equalities),
               [&](const Given& given) { return solver_.is_equality(given.predicate); });
  if (equalities.empty()) return;
  assume(std::move(equalities), level_, position);
  refinements_.back().outer_givens = givens_;
  for (Given& given : givens_) {
    if (solver_.is_equality(given.predicate)) continue;
    given.evidence = solver_.converted(
        given.evidence, conversion({.type = given.predicate.type}, refinements_.size() - 1, position));
  }
}

void Inference::assume(std::vector<Given> equalities, uint32_t level, Position position) {
  refinements_.push_back({store_.begin_assuming(level), level, position, std::move(equalities)});
  for (const Given& equality : refinements_.back().equalities) {
    const std::vector<Type*> sides = spine_of(equality.predicate.type).arguments;
    store_.assume_equal(sides[0], sides[1], position);
  }
}

// The equalities that change the type, among those of the refinements from `first` on.
EvidenceList Inference::conversion(const Scheme& scheme, size_t first, Position position) {
  EvidenceList result;
  for (size_t i = first; i < refinements_.size(); ++i) {
    const auto changes = [&](Type* type) {
      return store_.may_be_refined(type, refinements_[i].level, position);
    };
    if (!changes(scheme.type) && std::ranges::none_of(scheme.context, changes, &Predicate::type)) continue;
    std::ranges::transform(refinements_[i].equalities, std::back_inserter(result), &Given::evidence);
  }
  return result;
}

// Gives `type`, which is an instance of the scheme, as it is within the refinements.
Type* Inference::convert(const syntax::Expr& expr, const Scheme& scheme, Type* type) {
  const EvidenceList equalities = conversion(scheme, 0, expr.position);
  if (equalities.empty()) return type;
  out_.conversions[&expr] = equalities;
  // An outer binding would otherwise get a copy for dictionaries that fit it only here.
  if (const auto arguments = out_.arguments.find(&expr); arguments != out_.arguments.end()) {
    for (const Evidence*& argument : arguments->second) argument = solver_.converted(argument, equalities);
  }
  return store_.without_links(type, expr.position);
}

Type* Inference::convert_result(const syntax::Expr& body, Type* type, size_t first) {
  const EvidenceList equalities = conversion({.type = type}, first, body.position);
  if (equalities.empty()) return type;
  out_.result_conversions[&body] = equalities;
  return store_.without_links(type, body.position);
}

// Ends the innermost refinement. Those of `wanted` that wait only for outer Unknowns become part of its debt.
Inference::Debt Inference::retract(std::vector<Wanted> wanted, std::vector<Given> givens,
                                   std::vector<Wanted>& others) {
  Refinement& last = refinements_.back();
  Debt debt{last.level, last.position, std::move(last.equalities), store_.needs(last.start, last.position)};
  for (Wanted& one : wanted) {
    one.predicate.type = store_.without_links(one.predicate.type, one.position);
    bool may_hold_later = store_.is_vague();
    const auto note = [&](const Type* variable) { may_hold_later &= variable->level < last.level; };
    store_.for_each_variable(one.predicate.type, note, one.position);
    ((may_hold_later && last.level > 0) || solver_.waits_for_outside(one, last.level) ? debt.wanted : others)
        .push_back(one);
  }
  if (!debt.wanted.empty()) debt.givens = std::move(givens);
  store_.retract(last.start);
  refinements_.pop_back();
  return debt;
}

// Checks the debts from inside the current level, whose own Unknowns they may now settle.
std::vector<Inference::Debt> Inference::pay_debts() {
  const auto first =
      std::ranges::partition_point(debts_, [&](const Debt& debt) { return debt.level <= level_; });
  std::vector<Debt> inner(std::move_iterator(first), std::move_iterator(debts_.end()));
  debts_.erase(first, debts_.end());
  for (Debt& debt : inner) {
    assume(std::move(debt.equalities), level_, debt.position);
    std::swap(wanted_, debt.wanted);  // It takes what a family leaves open.
    for (const auto& [outer, needed] : debt.needs) unify(outer, needed, debt.position);
    std::swap(wanted_, debt.wanted);
    std::vector<Wanted> left = solver_.reduce(std::move(debt.wanted), debt.givens, level_);
    debt = retract(std::move(left), std::move(debt.givens), wanted_);
  }
  return inner;
}

void Inference::keep_debts(std::vector<Debt> debts) {
  for (Debt& debt : debts) {
    if (debt.needs.empty() && debt.wanted.empty()) continue;
    // Paying it may yet settle the Unknowns of what it assumes, so they cannot be generalised.
    for (const std::vector<Given>* givens : {&debt.equalities, &debt.givens}) {
      for (const Given& given : *givens) solver_.lift(given.predicate.type, level_, debt.position);
    }
    debts_.push_back(std::move(debt));
  }
}

// Ends the current level, which is a scope with rigid variables, and goes back to what was wanted outside it.
void Inference::solve_level(std::vector<Wanted> outer_wanted) {
  std::vector<Debt> debts = pay_debts();
  std::vector<Wanted> left =
      solver_.solve(std::exchange(wanted_, std::move(outer_wanted)), givens_, level_, module_);
  if (refinements_.empty() || refinements_.back().level != level_) {
    defer(left);
  } else {
    const std::vector<Given>& equalities = refinements_.back().equalities;
    for (Debt& debt : debts)
      debt.equalities.insert(debt.equalities.begin(), equalities.begin(), equalities.end());
    std::vector<Given> givens = std::exchange(givens_, std::move(refinements_.back().outer_givens));
    debts.insert(debts.begin(), retract(std::move(left), std::move(givens), wanted_));
  }
  keep_debts(std::move(debts));
}

}  // namespace lazuli::types
