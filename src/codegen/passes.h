// The passes over a flat procedure, in the order in which they run. Each file opens with its rules.
#pragma once

#include <cstdint>

#include "codegen/flat.h"

namespace lazuli::codegen {

// Afterwards every node is reachable, and comes after its predecessors unless they close a loop.
void order_nodes(Procedure& procedure);

void propagate_copies(Procedure& procedure);

// These four run only where there are arrays or Cells.
void share_openings(Procedure& procedure);
void open_loops(Procedure& procedure);
// Replaces each Op::FindCell by a test, and a call for where that fails.
void expand_cell_searches(Procedure& procedure);
void vectorise_loops(Procedure& procedure);

void remove_needless_evaluations(Procedure& procedure);

// Removes what computes only dead locals, and sets Node::live, Instruction::roots and only_updates.
void find_live_locals(Procedure& procedure);

// `id` is the procedure's own, and its group's start at `first_in_group`.
void place_safe_points(Procedure& procedure, uint32_t id, uint32_t first_in_group);

// Numbers the locals in order of appearance, and drops those that never appear.
void renumber_locals(Procedure& procedure);

// Sets Procedure::slots, and takes those locals out of Node::live and Instruction::roots.
void keep_crowds_in_frame(Procedure& procedure);

void run_passes(FlatProgram& program);

}  // namespace lazuli::codegen
