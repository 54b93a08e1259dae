// Places safe points. Code allocates first and checks afterwards, when fewer values are live, so all that is
// allocated between two calls shares one check. The bytes allocated since the last check are its *debt*.
//
//  - Debt is paid before a call (except of the runtime), an evaluation, a return or a jump to a loop, and
//    before it would grow large.
//  - A loop passes a safe point on each round. Its jumps back share one.
//  - So does a recursion: before an unknown call, and before a call of this or an earlier procedure of the
//    group, since every cycle has one of those. A thunk needs none, since allocating it led to one.
//  - So does the way back from a linear recursion, which may be millions of calls deep: other threads would
//    wait for all of it. A path with two recursive calls is left alone, since trees are shallow.
//  - A return of one Pointer, an update and an unknown call check for themselves, with no frame to describe.
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
// Far below the slack, because LLVM's time is quadratic in the length of a straight run of stores.
constexpr size_t kMaxDebtBytes = 4096;

bool calls_runtime(const Instruction& instruction) {
  return (instruction.op == Op::Call || instruction.op == Op::TailCall) &&
         instruction.args[0] == Atom::stub(abi::Stub::Runtime);
}

size_t most_bytes_allocated(const Instruction& instruction) {
  if (instruction.op == Op::Allocate) return instruction.args.size() * kWordBytes;
  if (instruction.op == Op::Box) return 2 * kWordBytes;
  // The runtime leaves room for what it allocates itself, but does not check the limit.
  if (instruction.op == Op::Constant || (instruction.op == Op::Call && calls_runtime(instruction))) return 1;
  if (instruction.op != Op::Primitive) return 0;
  switch (instruction.primitive) {
    case Primitive::ArrayNew:
      return (1 + abi::kMaxInlineArrayLength) * kWordBytes;
    case Primitive::ArrayCopy:
      return (1 + abi::kMaxInlineCopyLength) * kWordBytes;
    case Primitive::BytesNew:
    case Primitive::BytesCopy:
      return kWordBytes + abi::kMaxInlineBytesLength;
    case Primitive::CellWrite:
    case Primitive::ArrayWrite:
      return 2 * kWordBytes;
    case Primitive::CellNew:
    case Primitive::Spark:
      return 3 * kWordBytes;
    default:
      return 0;
  }
}

class Placer {
 public:
  Placer(Procedure& procedure, uint32_t id, uint32_t first_in_group)
      : procedure_(procedure),
        id_(id),
        first_in_group_(first_in_group),
        starts_(procedure.nodes.size()),
        is_loop_(procedure.nodes.size()) {}

  void run() {
    for (Label label = 0; label < procedure_.nodes.size(); ++label) {
      for (const Label target : procedure_.nodes[label].last().targets) {
        if (target <= label) is_loop_[target] = true;
      }
    }
    starts_[0].has_checked = procedure_.is_thunk();
    for (Label label = 0; label < starts_.size(); ++label) place(label);
    for (const Label loop : loops_with_latches_) {
      procedure_.nodes.push_back({{{Op::SafePoint}, {.op = Op::Jump, .targets = {loop}}}});
    }
  }

 private:
  struct State {
    size_t debt_bytes = 0;
    bool has_checked = true;    // On every path from the start of the procedure, or of the last loop.
    size_t recursions = 0;      // The most calls that may recurse, on any path to here.
    bool is_unwinding = false;  // One has returned since the last check.
  };

  void place(Label label) {
    State state = starts_[label];
    state.has_checked = state.has_checked && !is_loop_[label];
    std::vector<Instruction> placed;
    for (Instruction& instruction : procedure_.nodes[label].instructions) {
      if (instruction.op == Op::Jump && instruction.targets[0] <= label &&
          needs_check(instruction, label, state)) {
        instruction.targets[0] = checked_way_to(instruction.targets[0]);
      } else if (needs_check(instruction, label, state)) {
        instruction.checks_heap = can_check(instruction);
        if (!instruction.checks_heap) placed.push_back({Op::SafePoint});
        state = {.recursions = state.recursions};
      }
      if (instruction.op == Op::SafePoint) state = {.recursions = state.recursions};
      if (instruction.op == Op::Call && may_recurse(instruction.args[0])) {
        ++state.recursions;
        state.is_unwinding = true;
      }
      state.debt_bytes += most_bytes_allocated(instruction);
      placed.push_back(std::move(instruction));
    }
    for (const Label target : placed.back().targets) {
      if (target >= starts_.size()) continue;
      starts_[target].debt_bytes = std::max(starts_[target].debt_bytes, state.debt_bytes);
      starts_[target].has_checked = starts_[target].has_checked && state.has_checked;
      starts_[target].recursions = std::max(starts_[target].recursions, state.recursions);
      starts_[target].is_unwinding = starts_[target].is_unwinding || state.is_unwinding;
    }
    procedure_.nodes[label].instructions = std::move(placed);
  }

  // A node that passes a safe point and jumps to the loop. The jumps back to a loop share one.
  Label checked_way_to(Label loop) {
    const auto [found, is_new] = latches_.try_emplace(loop, starts_.size() + loops_with_latches_.size());
    if (is_new) loops_with_latches_.push_back(loop);
    return found->second;
  }

  [[nodiscard]] bool needs_check(const Instruction& instruction, Label label, State state) const {
    const bool has_debt = state.debt_bytes > 0;
    const size_t bytes = most_bytes_allocated(instruction);
    if (has_debt && bytes > 0 && state.debt_bytes + bytes > kMaxDebtBytes) return true;
    if (calls_runtime(instruction)) return false;
    switch (instruction.op) {
      case Op::Evaluate:
      case Op::EvaluateWord:
      case Op::Enter:
      case Op::Update:
        return has_debt;
      case Op::Return:
        return has_debt || (state.is_unwinding && state.recursions == 1);
      case Op::FindCode:
        return has_debt || !state.has_checked;
      case Op::Call:
      case Op::TailCall:
        return has_debt || (!state.has_checked && may_recurse(instruction.args[0]));
      default:
        return std::ranges::any_of(instruction.targets, [&](Label target) {
          return (has_debt && is_loop_[target]) || (target <= label && !state.has_checked);
        });
    }
  }

  [[nodiscard]] bool may_recurse(const Atom& code) const {
    return code.is_symbol() && code.value >= first_in_group_ && code.value <= id_;
  }

  [[nodiscard]] bool can_check(const Instruction& instruction) const {
    if (instruction.op == Op::FindCode || instruction.op == Op::Update) return true;
    return instruction.op == Op::Return && instruction.args.size() == 1 && instruction.args[0].is_local() &&
           procedure_.locals[instruction.args[0].as_local()] == Rep::Pointer;
  }

  Procedure& procedure_;
  uint32_t id_;
  uint32_t first_in_group_;
  std::vector<State> starts_;
  std::vector<bool> is_loop_;
  absl::flat_hash_map<Label, Label> latches_;
  std::vector<Label> loops_with_latches_;
};

}  // namespace

void place_safe_points(Procedure& procedure, uint32_t id, uint32_t first_in_group) {
  Placer(procedure, id, first_in_group).run();
}

}  // namespace lazuli::codegen
