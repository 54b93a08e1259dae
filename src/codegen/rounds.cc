#include "codegen/rounds.h"

#include <algorithm>
#include <array>

namespace lazuli::codegen {

namespace {

using enum Primitive;

constexpr int64_t kMostStep = int64_t{1} << 48;  // So that no sum of steps overflows.

Term value_of(const Atom& atom, const Terms& terms) {
  const auto found = atom.is_local() ? terms.find(atom.as_local()) : terms.end();
  return found != terms.end() ? found->second : Term{atom};
}

bool is_number(const Term& term) { return term.atom.kind == Atom::Kind::Number && term.is_constant(); }

Term in_lanes(Atom atom, std::optional<Local> total = {}) {
  return {.atom = atom, .has_lanes = true, .total = total};
}

// Of the same operands in the other order.
Primitive opposite(Primitive relation) {
  constexpr std::array kPairs{std::pair{Eq, Ne}, std::pair{Lt, Le}, std::pair{LtUnsigned, LeUnsigned}};
  for (const auto& [one, other] : kPairs) {
    if (relation == one || relation == other) return relation == one ? other : one;
  }
  return relation;
}

}  // namespace

Rounds::Rounds(Builder& out, Guards& guards, const Flow& flow, const Loop& loop, Terms start, Local done)
    : out_(out), guards_(guards), flow_(flow), loop_(loop), done_(done) {
  walk(loop.nodes[0], {.terms = std::move(start)});
  for (size_t i = 1; i < loop.nodes.size(); ++i) walk(loop.nodes[i], paths_[loop.nodes[i]]);
  end = paths_[loop.nodes[0]].terms;
}

Atom Rounds::first(const Term& term) {
  return term.offset == 0 ? term.atom : guards_.compute(Add, term.atom, Atom::number(term.offset));
}

Term Rounds::refuse() {
  is_possible = false;
  return in_lanes(Atom::number(0));
}

void Rounds::walk(Label label, Path path) {
  if (flow_.is_in_every_round(label, loop_)) path.mask.reset();
  // The guards add nodes meanwhile.
  for (const Instruction& step : std::vector(out_.procedure().nodes[label].instructions)) {
    if (step.op == Op::Move) {
      const Terms before = path.terms;
      for (size_t i = 0; i < step.args.size(); ++i)
        path.terms[step.results[i]] = value_of(step.args[i], before);
    } else if (step.op == Op::Primitive) {
      path.terms[step.results[0]] = primitive(step, path);
    } else if (step.op == Op::Evaluate) {
      const Term value = value_of(step.args[0], path.terms);
      value.is_constant() ? guards_.require_tagged(value.atom) : static_cast<void>(refuse());
    } else if (step.op == Op::Jump) {
      go(step.targets[0], path);
    } else {
      branch(step, path);
    }
  }
}

void Rounds::branch(const Instruction& test, const Path& path) {
  const auto is_inside = [&](Label target) { return std::ranges::binary_search(loop_.nodes, target); };
  const Term subject = value_of(test.args[0], path.terms);
  if (test.cases.size() == 1 && is_inside(test.targets[0]) != is_inside(test.targets[1])) {
    const size_t way = is_inside(test.targets[0]) ? 0 : 1;
    if (std::optional<Limit> bound = as_limit(subject, test.cases[0], way == 0)) {
      bound->is_check = out_.procedure().nodes[test.targets[1 - way]].is_cold;
      limits.push_back(*bound);
      return go(test.targets[way], path);
    }
  }
  const Atom word = lanes(subject);
  Atom rest = path.mask.value_or(Atom::number(1));
  for (size_t way = 0; way < test.targets.size(); ++way) {
    Atom mask = rest;
    if (way < test.cases.size()) {
      mask = lanewise(And, {rest, lanewise(Eq, {word, Atom::number(test.cases[way])})});
      rest = lanewise(Xor, {rest, mask});
    }
    if (is_inside(test.targets[way])) {
      go(test.targets[way], {mask, path.terms});
    } else {
      if (!writing.empty()) refuse();
      leaving = leaving ? lanewise(Or, {*leaving, mask}) : mask;
    }
  }
}

// That the subject is the number, or that it is not, if the guards can count the rounds in which that holds.
// Only a comparison's result is known to be 0 or 1.
std::optional<Limit> Rounds::as_limit(const Term& subject, uint64_t number, bool is_equal) const {
  if (subject.is_constant()) return Limit{is_equal ? Eq : Ne, subject, {Atom::number(number)}};
  if (!subject.has_lanes || !subject.atom.is_local() || number > 1) return std::nullopt;
  const auto found = comparisons_.find(subject.atom.as_local());
  if (found == comparisons_.end()) return std::nullopt;
  Limit bound = found->second;
  if (is_equal != (number == 1)) bound = {opposite(bound.relation), bound.right, bound.left};
  if (bound.left.has_lanes || bound.right.has_lanes || (bound.left.step != 0 && bound.right.step != 0))
    return std::nullopt;
  const int64_t closing = bound.left.step - bound.right.step;
  const bool may_fall = bound.relation == Ne || (bound.relation == LtUnsigned && bound.right.step == 0);
  if (bound.relation == Eq || (closing != 1 && !(closing == -1 && may_fall))) return std::nullopt;
  return bound;
}

void Rounds::go(Label target, const Path& path) {
  Path arriving{path.mask};
  for (const Local local : Locals(out_.procedure().nodes[target].live))
    arriving.terms[local] = value_of(Atom::local(local), path.terms);
  const auto [earlier, is_first] = paths_.try_emplace(target, arriving);
  if (is_first) return;
  Path& all = earlier->second;
  if (!path.mask || !all.mask) return static_cast<void>(refuse());
  for (auto& [local, term] : all.terms) {
    if (term == arriving.terms[local]) continue;
    const bool is_word = out_.procedure().locals[local] == Rep::Word;
    term = is_word ? choose(*path.mask, arriving.terms[local], term) : refuse();
  }
  all.mask = lanewise(Or, {*all.mask, *path.mask});
}

Term Rounds::choose(const Atom& mask, const Term& inside, const Term& outside) {
  if (inside.total != outside.total) return refuse();
  const auto side = [&](const Term& term) { return term.total ? term.atom : lanes(term); };
  return in_lanes(lanewise(ChooseIfLess, {Atom::number(0), mask, side(inside), side(outside)}), inside.total);
}

Term Rounds::primitive(const Instruction& step, const Path& path) {
  const Primitive primitive = step.primitive;
  Term left = value_of(step.args[0], path.terms);
  const Term right = value_of(step.args.back(), path.terms);
  if (primitive == Touch) return left;
  if (item_bytes(primitive) > 0) return access(step, path);
  if (left.total || right.total) return add_to_total(primitive, left, right);
  const bool is_linear = (primitive == Add || primitive == Sub) && !left.has_lanes && !right.has_lanes;
  if (is_linear && is_number(right)) {
    const uint64_t amount = right.atom.value + right.offset;
    left.offset += primitive == Add ? amount : -amount;
    return left;
  }
  if (is_linear || (left.is_constant() && right.is_constant())) {
    if (std::max(std::abs(left.step), std::abs(right.step)) > kMostStep) return refuse();
    Instruction copy = step;
    copy.args[0] = first(left);
    copy.args.back() = first(right);
    return {.atom = guards_.compute(std::move(copy), Rep::Word),
            .step = primitive == Add ? left.step + right.step : left.step - right.step};
  }
  if (primitive == BytesLength) return refuse();
  const Atom result = lanewise(primitive, {lanes(left), lanes(right)});
  if (info(primitive).result == 'b') comparisons_[result.as_local()] = {primitive, left, right};
  return in_lanes(result);
}

// A write that only some rounds make puts back what the others find.
Term Rounds::access(const Instruction& step, const Path& path) {
  const Term store = value_of(step.args[0], path.terms);
  const Term index = value_of(step.args[1], path.terms);
  const bool writes = step.args.size() == 3;
  if (!store.is_constant() || index.has_lanes || (index.step != 1 && index.step != -1)) {
    const Term unknown = refuse();
    return writes ? store : unknown;
  }
  const unsigned bytes = item_bytes(step.primitive);
  accesses.push_back({store.atom, index, bytes, writes});
  const Atom at = Atom::local(out_.new_local(Rep::Word));
  (writing.empty() ? reading : writing)
      .push_back({.op = Op::Primitive,
                  .results = {at.as_local()},
                  .args = {first(index), Atom::local(done_)},
                  .primitive = index.step == 1 ? Add : Sub});
  const auto read = [&] { return in_lanes(lanewise(step.primitive, {store.atom, at}, index.step)); };
  if (!writes) return read();
  const Term item = value_of(step.args[2], path.terms);
  const Atom items = lanes(path.mask ? choose(*path.mask, item, read()) : item);
  writing.push_back({.op = Op::Lanewise,
                     .args = {store.atom, at, items},
                     .number = index.step,
                     .primitive = step.primitive});
  return store;
}

Term Rounds::add_to_total(Primitive primitive, const Term& left, const Term& right) {
  constexpr std::array kAssociative{Add, And, Or, Xor, Min, Max};
  const Term& part = left.total ? left : right;
  const Primitive combining = primitive == Sub && left.total ? Add : primitive;
  if (std::ranges::count(kAssociative, combining) == 0 ||
      totals.try_emplace(*part.total, combining).first->second != combining)
    return refuse();
  return in_lanes(lanewise(primitive, {part.atom, lanes(left.total ? right : left)}), part.total);
}

// A part of a total means nothing by itself, so it has none.
Atom Rounds::lanes(const Term& term) {
  if (term.total) return refuse().atom;
  if (term.has_lanes) return term.atom;
  if (is_number(term)) return Atom::number(term.atom.value + term.offset);
  if (const auto found = std::ranges::find(spread_, term, &std::pair<Term, Atom>::first);
      found != spread_.end())
    return found->second;
  const Local spread = out_.new_local(Rep::Lanes);
  setup.push_back({.op = Op::Spread, .results = {spread}, .args = {first(term)}, .number = term.step});
  if (term.step != 0) {
    stepping.push_back({.op = Op::Lanewise,
                        .results = {spread},
                        .args = {Atom::local(spread), Atom::number(term.step * kLanes)},
                        .primitive = Add});
  }
  return spread_.emplace_back(term, Atom::local(spread)).second;
}

Atom Rounds::lanewise(Primitive primitive, Atoms args, int64_t step) {
  const Local result = out_.new_local(Rep::Lanes);
  (writing.empty() ? reading : writing)
      .push_back({.op = Op::Lanewise,
                  .results = {result},
                  .args = std::move(args),
                  .number = step,
                  .primitive = primitive});
  return Atom::local(result);
}

}  // namespace lazuli::codegen
