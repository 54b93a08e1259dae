// A check is a branch with one way to failure. The guards imply it if:
//
//  - every round makes it alike;
//  - every round makes it on a counter plus an invariant, and it holds for the counter's first and last
//    values; or
//  - it is against a store's length, the checks before it give the index a bound, and that is within the
//    length. The library's checks are against the bounds, and so this leaves one for each dimension.
//
// So the guards fail only for a loop that would fail too, or that ends at once.
#include "codegen/implied_checks.h"

#include <algorithm>

#include "codegen/definitions.h"

namespace lazuli::codegen {

namespace {

using enum Primitive;

constexpr uint64_t kMostFactor = uint64_t{1} << 31;  // Below it, `a * b + c` cannot wrap.
constexpr Atom kOne{Atom::Kind::Number, {}, 1};

// A branch on a comparison, of which one way is in the loop and the other is not.
struct Test {
  Atom result;
  const Instruction* comparison = nullptr;
  bool stays_if = false;
  size_t way = 0;  // The position of the target that is in the loop.
  Label next = 0;
  bool is_check = false;

  [[nodiscard]] bool is_index_check() const {
    return is_check && stays_if && comparison->primitive == LtUnsigned;
  }
};

// A local that goes up or down by 1 each round, until the loop's only exit.
struct Counter {
  Atom local;
  bool goes_up = true;
  Label test = 0;
  Atom end;
  bool stays_at_end = false;  // Otherwise the test leaves there.
  bool is_ordered = false;    // The test is of order, not of equality.
};

class Implier {
 public:
  explicit Implier(Invariants& invariants)
      : invariants_(invariants), flow_(invariants.flow), loop_(invariants.loop), guards_(invariants.guards) {}

  absl::flat_hash_map<Label, size_t> run() {
    counter_ = find_counter();
    absl::flat_hash_map<Label, size_t> ways;
    for (const Label label : loop_.nodes) {
      const std::optional<Test> test = test_at(label);
      if (test && test->is_check &&
          (guard_invariant(*test, label) || guard_counter(*test, label) || guard_length(*test, label)))
        ways[label] = test->way;
    }
    return ways;
  }

 private:
  [[nodiscard]] const Node& node(Label label) const { return invariants_.procedure.nodes[label]; }
  [[nodiscard]] bool is_inside(Label label) const { return std::ranges::binary_search(loop_.nodes, label); }

  [[nodiscard]] std::optional<Test> test_at(Label label) const {
    const Instruction& last = node(label).last();
    if (last.op != Op::Switch || last.cases.size() != 1 || last.cases[0] > 1) return std::nullopt;
    const Instruction* comparison = invariants_.definition(last.args[0]);
    if (comparison == nullptr || comparison->op != Op::Primitive ||
        info(comparison->primitive).result != 'b' || is_inside(last.targets[0]) == is_inside(last.targets[1]))
      return std::nullopt;
    const size_t way = is_inside(last.targets[0]) ? 0 : 1;
    return Test{last.args[0], comparison,        way != last.cases[0],
                way,          last.targets[way], node(last.targets[1 - way]).is_cold};
  }

  bool guard_invariant(const Test& test, Label label) {
    if (!flow_.is_in_every_round(label, loop_) || !invariants_.contains(test.result)) return false;
    guards_.require(guards_.compute(Eq, invariants_.hoist(test.result), Atom::number(test.stays_if ? 1 : 0)));
    return true;
  }

  [[nodiscard]] std::optional<Label> only_exit() const {
    std::vector<Label> exits = loop_.nodes;
    std::erase_if(exits, [&](Label label) {
      return std::ranges::all_of(node(label).last().targets,
                                 [&](Label to) { return is_inside(to) || node(to).is_cold; });
    });
    return exits.size() == 1 && flow_.is_in_every_round(exits[0], loop_) ? std::optional(exits[0])
                                                                         : std::nullopt;
  }

  std::optional<Counter> find_counter() {
    const std::optional<Label> exit = only_exit();
    const std::optional<Test> test = exit ? test_at(*exit) : std::nullopt;
    if (!test) return std::nullopt;
    const Instruction& comparison = *test->comparison;
    const bool is_left = invariants_.contains(comparison.args.back());
    Counter counter{.local = is_left ? comparison.args[0] : comparison.args.back(), .test = *exit};
    counter.end = is_left ? comparison.args.back() : comparison.args[0];
    const int step = step_of(counter.local);
    if (step == 0 || !invariants_.contains(counter.end)) return std::nullopt;
    counter.goes_up = step > 0;
    if (comparison.primitive == (test->stays_if ? Ne : Eq)) return counter;
    const bool stays_below = is_left == test->stays_if;
    if ((comparison.primitive != Lt && comparison.primitive != Le) || stays_below != counter.goes_up)
      return std::nullopt;
    counter.is_ordered = true;
    counter.stays_at_end = (comparison.primitive == Le) == test->stays_if;
    return counter;
  }

  // 1 or -1 if every jump back adds that to the local, and nothing else changes it. Otherwise 0.
  [[nodiscard]] int step_of(const Atom& local) const {
    std::vector<int> steps;
    bool is_elsewhere = !local.is_local();
    invariants_.for_each_instruction([&](const Instruction& step, Label label) {
      const auto* found = std::ranges::find(step.results, local.as_local());
      if (found == step.results.end()) return;
      const std::vector<Instruction>& all = node(label).instructions;
      const bool ends_round =
          all.back().op == Op::Jump && all.back().targets[0] == loop_.nodes[0] && &step == &all.end()[-2];
      is_elsewhere = is_elsewhere || step.op != Op::Move || !ends_round;
      if (!is_elsewhere) steps.push_back(difference(step.args[found - step.results.begin()], local));
    });
    const bool is_steady = !is_elsewhere && steps.size() == loop_.latches.size() &&
                           std::ranges::all_of(steps, [&](int step) { return step == steps[0]; });
    return is_steady ? steps[0] : 0;
  }

  [[nodiscard]] int difference(const Atom& next, const Atom& local) const {
    const Instruction* sum = invariants_.definition(next);
    if (sum == nullptr || sum->op != Op::Primitive || sum->args[0] != local) return 0;
    const int amount = sum->args.back() == kOne ? 1 : sum->args.back() == Atom::number(UINT64_MAX) ? -1 : 0;
    return sum->primitive == Add ? amount : sum->primitive == Sub ? -amount : 0;
  }

  // If the index is the counter plus or minus invariants: the operand that holds the counter.
  [[nodiscard]] std::optional<size_t> counted_operand(const Atom& index) const {
    const Instruction* sum = invariants_.definition(index);
    if (sum == nullptr || (!is_primitive(*sum, Add) && !is_primitive(*sum, Sub))) return std::nullopt;
    if (invariants_.contains(sum->args[1])) return 0;
    return sum->primitive == Add && invariants_.contains(sum->args[0]) ? std::optional<size_t>(1)
                                                                       : std::nullopt;
  }

  [[nodiscard]] bool follows(const Counter& counter, Atom index) const {
    while (const std::optional<size_t> operand = counted_operand(index))
      index = invariants_.definition(index)->args[*operand];
    return index == counter.local;
  }

  // An index that `follows` the counter, where that has the given value.
  Atom index_at(const Atom& index, const Atom& value) {
    const std::optional<size_t> operand = counted_operand(index);
    if (!operand) return value;
    const Instruction& sum = *invariants_.definition(index);
    const Atom counted = index_at(sum.args[*operand], value);
    return guards_.compute(sum.primitive, counted, invariants_.hoist(sum.args[1 - *operand]));
  }

  // In the guards, the counter has its first value.
  bool guard_counter(const Test& test, Label label) {
    const Atoms& args = test.comparison->args;
    if (!counter_ || !test.is_index_check() || !flow_.is_in_every_round(label, loop_) ||
        !invariants_.contains(args[1]) || !follows(*counter_, args[0]))
      return false;
    const bool is_after_test = label != counter_->test && flow_.dominates(counter_->test, label);
    const int beyond_end = (counter_->stays_at_end ? 1 : 0) - (is_after_test ? 1 : 0);
    const Atom end = invariants_.hoist(counter_->end);
    const Atom last = guards_.compute(counter_->goes_up ? Add : Sub, end, Atom::number(beyond_end));
    const auto [least, most] =
        counter_->goes_up ? std::pair(counter_->local, last) : std::pair(last, counter_->local);
    if (counter_->is_ordered) require_order(*counter_, end);
    const Atom high = index_at(args[0], most);
    guards_.require(guards_.compute(LeUnsigned, index_at(args[0], least), high));
    guards_.require(guards_.compute(LtUnsigned, high, invariants_.hoist(args[1])));
    return true;
  }

  // Then the test of order leaves just where one of equality would: the counter starts before its end, and
  // does not wrap after it.
  void require_order(const Counter& counter, const Atom& end) {
    const Atom stop =
        guards_.compute(counter.goes_up ? Add : Sub, end, Atom::number(counter.stays_at_end ? 1 : 0));
    guards_.require(counter.goes_up ? guards_.compute(Lt, counter.local, stop)
                                    : guards_.compute(Lt, stop, counter.local));
  }

  bool guard_length(const Test& test, Label label) {
    if (!test.is_index_check()) return false;
    const Atom& count = test.comparison->args[1];
    const Instruction* shift = invariants_.definition_by(ShiftRightUnsigned, count);
    const Instruction* length = invariants_.definition(shift != nullptr ? shift->args[0] : count);
    if (length == nullptr || !takes_length(*length) || !invariants_.contains(count)) return false;
    const std::optional<Atom> limit = bound(test.comparison->args[0], label);
    if (limit) guards_.require(guards_.compute(LeUnsigned, *limit, invariants_.hoist(count)));
    return limit.has_value();
  }

  // A number in the guards that the index is below, as an unsigned one, whenever the node is reached.
  std::optional<Atom> bound(const Atom& index, Label label) {
    if (!index.is_local())
      return index.value < kMostFactor ? std::optional(Atom::number(index.value + 1)) : std::nullopt;
    for (Label after = label; after != loop_.nodes[0]; after = flow_.dominator(after)) {
      const std::optional<Test> test = test_at(flow_.dominator(after));
      if (test && test->is_index_check() && test->comparison->args[0] == index &&
          invariants_.contains(test->comparison->args[1]))
        return invariants_.hoist(test->comparison->args[1]);
    }
    if (const Instruction* shift = invariants_.definition_by(ShiftRight, index))
      return bound_of_bits(*shift, label);
    const Instruction* sum = invariants_.definition_by(Add, index);
    return sum != nullptr ? bound_of_grid(*sum, label) : std::nullopt;
  }

  // If i < n and n is not negative, then i >> k < ((n - 1) >> k) + 1.
  std::optional<Atom> bound_of_bits(const Instruction& shift, Label label) {
    const std::optional<Atom> count = shift.args[1].is_local() ? std::nullopt : bound(shift.args[0], label);
    if (!count) return std::nullopt;
    guards_.require(guards_.compute(Le, Atom::number(0), *count));
    return guards_.compute(
        Add, guards_.compute(ShiftRight, guards_.compute(Sub, *count, kOne), shift.args[1]), kOne);
  }

  // If i < rows and j < columns, then i * width + j < (rows - 1) * width + columns.
  std::optional<Atom> bound_of_grid(const Instruction& sum, Label label) {
    const Instruction* product = invariants_.definition_by(Mul, sum.args[0]);
    if (product == nullptr || !invariants_.contains(product->args[1])) return std::nullopt;
    const std::optional<Atom> rows = bound(product->args[0], label);
    const std::optional<Atom> columns = rows ? bound(sum.args[1], label) : std::nullopt;
    if (!rows || !columns) return std::nullopt;
    const Atom width = invariants_.hoist(product->args[1]);
    const Atom all = guards_.compute(Or, guards_.compute(Or, *rows, *columns), width);
    guards_.require(guards_.compute(LtUnsigned, all, Atom::number(kMostFactor)));
    return guards_.compute(Add, guards_.compute(Mul, guards_.compute(Sub, *rows, kOne), width), *columns);
  }

  Invariants& invariants_;
  const Flow& flow_;
  const Loop& loop_;
  Guards& guards_;
  std::optional<Counter> counter_;
};

}  // namespace

absl::flat_hash_map<Label, size_t> imply_checks(Invariants& invariants) { return Implier(invariants).run(); }

}  // namespace lazuli::codegen
