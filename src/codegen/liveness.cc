// A local is live if an instruction with an effect needs it, directly or not. So a frame keeps nothing that
// the rest of the procedure does not use, which a lazy program relies on to run in constant space.
#include <llvm/ADT/BitVector.h>

#include <algorithm>
#include <ranges>

#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

using llvm::BitVector;

bool is_dead(const Instruction& instruction, const BitVector& live) {
  switch (instruction.op) {
    case Op::Lanewise:
      return !instruction.results.empty() && !live[instruction.results[0]];
    case Op::Primitive:
      if (info(instruction.primitive).purity == PrimitiveInfo::Purity::Effect) return false;
      [[fallthrough]];
    case Op::Spread:
    case Op::Move:
    case Op::Load:
    case Op::Allocate:
    case Op::Box:
    case Op::Unbox:
    case Op::Constant:
      return std::ranges::none_of(instruction.results, [&](Local result) { return live[result]; });
    default:
      return false;
  }
}

void drop_dead_moves(Instruction& move, const BitVector& live) {
  for (size_t i = move.results.size(); i-- > 0;) {
    if (live[move.results[i]]) continue;
    move.results.erase(move.results.begin() + i);
    move.args.erase(move.args.begin() + i);
  }
}

void step_back(const Instruction& instruction, BitVector& live) {
  if (is_dead(instruction, live)) return;
  Locals used;
  for (size_t i = 0; i < instruction.args.size(); ++i) {
    const bool is_needed = instruction.op != Op::Move || live[instruction.results[i]];
    if (is_needed && instruction.args[i].is_local()) used.push_back(instruction.args[i].as_local());
  }
  for (const Local result : instruction.results) live.reset(result);
  for (const Local local : used) live.set(local);
  if (instruction.op != Op::Allocate) return;
  for (const Local result : instruction.results) live.reset(result);
}

class Liveness {
 public:
  explicit Liveness(Procedure& procedure)
      : procedure_(procedure), starts_(procedure.nodes.size(), BitVector(procedure.locals.size())) {}

  void solve() {
    for (bool again = true; std::exchange(again, false);) {
      for (Label label = procedure_.nodes.size(); label-- > 0;) {
        const Node& node = procedure_.nodes[label];
        BitVector live = at_end(node);
        for (const Instruction& instruction : std::views::reverse(node.instructions))
          step_back(instruction, live);
        again = again || live != starts_[label];
        starts_[label] = std::move(live);
      }
    }
  }

  void annotate(Node& node) {
    BitVector live = at_end(node);
    std::vector<Instruction> kept;
    for (Instruction& instruction : std::views::reverse(node.instructions)) {
      if (is_dead(instruction, live)) continue;
      if (instruction.op == Op::Move) drop_dead_moves(instruction, live);
      if (instruction.may_collect()) instruction.roots = roots(instruction, live);
      step_back(instruction, live);
      kept.push_back(std::move(instruction));
    }
    std::ranges::reverse(kept);
    node.instructions = std::move(kept);
    node.live.assign(live.set_bits_begin(), live.set_bits_end());
  }

 private:
  [[nodiscard]] BitVector at_end(const Node& node) const {
    BitVector live(procedure_.locals.size());
    for (const Label target : node.last().targets) live |= starts_[target];
    // Even where nothing will update it: a thunk that is being evaluated must be found on its stack.
    if (procedure_.is_thunk()) live.set(procedure_.params.back());
    return live;
  }

  [[nodiscard]] Locals roots(const Instruction& instruction, const BitVector& live) const {
    Locals result;
    for (const Local local : live.set_bits()) {
      if (procedure_.locals[local] == Rep::Pointer && std::ranges::count(instruction.results, local) == 0) {
        result.push_back(local);
      }
    }
    return result;
  }

  Procedure& procedure_;
  std::vector<BitVector> starts_;
};

void mark_if_only_updates(const Procedure& procedure, Node& node) {
  if (node.instructions.size() < 2) return;
  Instruction& call = node.instructions.end()[-2];
  const Instruction& next =
      node.last().op == Op::Jump ? procedure.nodes[node.last().targets[0]].instructions[0] : node.last();
  call.only_updates = (call.op == Op::Call || call.op == Op::Evaluate) && next.op == Op::Update &&
                      call.results.size() == 1 && next.args[1] == Atom::local(call.results[0]);
}

}  // namespace

void find_live_locals(Procedure& procedure) {
  Liveness liveness(procedure);
  liveness.solve();
  for (Node& node : procedure.nodes) liveness.annotate(node);
  for (Node& node : procedure.nodes) mark_if_only_updates(procedure, node);
}

}  // namespace lazuli::codegen
