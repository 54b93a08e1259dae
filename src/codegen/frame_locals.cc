// Keeps the locals of a crowded procedure in fixed words of its frame.
//
// LLVM is told of every root at every call, and of every live local at every node, so its work is their
// product. A local that is live where many are gets a slot instead. Each use reads the slot, and each
// definition writes it. LLVM sees only those accesses. A call lists just the slots that are live after it, so
// nothing is kept longer.
#include <algorithm>

#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

constexpr size_t kMostRoots = 48;
constexpr size_t kMostLive = 96;

void assign_slots(Procedure& procedure, const Locals& crowd) {
  for (const Local local : crowd) {
    if (procedure.locals[local] == Rep::Lanes) continue;
    // The stack map must say which root is the thunk.
    if (!procedure.is_thunk() || local != procedure.params.back())
      procedure.slots.try_emplace(local, procedure.slots.size());
  }
}

void move_roots_to_slots(Procedure& procedure, Instruction& instruction) {
  Locals others;
  std::vector<uint32_t> slots;
  for (const Local root : instruction.roots) {
    const auto found = procedure.slots.find(root);
    found != procedure.slots.end() ? slots.push_back(found->second) : others.push_back(root);
  }
  if (slots.empty()) return;
  instruction.roots = std::move(others);
  instruction.slot_roots = procedure.slot_roots.size();
  procedure.slot_roots.push_back(std::move(slots));
}

}  // namespace

void keep_crowds_in_frame(Procedure& procedure) {
  for (const Node& node : procedure.nodes) {
    if (node.live.size() > kMostLive) assign_slots(procedure, node.live);
    for (const Instruction& instruction : node.instructions) {
      if (instruction.roots.size() > kMostRoots) assign_slots(procedure, instruction.roots);
    }
  }
  if (procedure.slots.empty()) return;
  const auto has_slot = [&](Local local) { return procedure.slots.contains(local); };
  for (Node& node : procedure.nodes) {
    node.live.erase(std::remove_if(node.live.begin(), node.live.end(), has_slot), node.live.end());
    for (Instruction& instruction : node.instructions) move_roots_to_slots(procedure, instruction);
  }
}

}  // namespace lazuli::codegen
