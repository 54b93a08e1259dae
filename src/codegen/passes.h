// The passes over a flat procedure, in the order in which they run. Each file opens with its rules.
#pragma once

#include <cstdint>

#include "codegen/flat.h"

namespace lazuli::codegen {

// Afterwards every node is reachable, and comes after its predecessors unless they close a loop.
void order_nodes(Procedure& procedure);

void remove_needless_evaluations(Procedure& procedure);

// Removes what computes only dead locals, and sets Node::live, Instruction::roots and only_updates.
void find_live_locals(Procedure& procedure);

// `id` is the procedure's own, and its group's start at `first_in_group`.
void place_safe_points(Procedure& procedure, uint32_t id, uint32_t first_in_group);

// Numbers the locals in order of appearance, and drops those that never appear.
void renumber_locals(Procedure& procedure);

// Sets Procedure::slots, and takes those locals out of Node::live and Instruction::roots.
void keep_crowds_in_frame(Procedure& procedure);

inline void run_passes(Procedure& procedure, uint32_t id, uint32_t first_in_group) {
  order_nodes(procedure);
  remove_needless_evaluations(procedure);
  find_live_locals(procedure);
  place_safe_points(procedure, id, first_in_group);
  order_nodes(procedure);
  renumber_locals(procedure);
  find_live_locals(procedure);
  keep_crowds_in_frame(procedure);
}

}  // namespace lazuli::codegen
