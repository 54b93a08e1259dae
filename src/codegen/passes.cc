#include "codegen/passes.h"

#include <algorithm>

#include "codegen/definitions.h"

namespace lazuli::codegen {

namespace {

bool uses_arrays(const Procedure& procedure) {
  return std::ranges::any_of(procedure.nodes, [](const Node& node) {
    return std::ranges::any_of(node.instructions, [](const Instruction& step) {
      return takes_length(step) || step.op == Op::FindCell;
    });
  });
}

void open_arrays(Procedure& procedure) {
  share_openings(procedure);
  open_loops(procedure);
  expand_cell_searches(procedure);
  order_nodes(procedure);
  vectorise_loops(procedure);
}

void finish(Procedure& procedure, uint32_t id, uint32_t first_in_group) {
  propagate_copies(procedure);
  if (uses_arrays(procedure)) open_arrays(procedure);
  remove_needless_evaluations(procedure);
  find_live_locals(procedure);
  place_safe_points(procedure, id, first_in_group);
  order_nodes(procedure);
  renumber_locals(procedure);
  find_live_locals(procedure);
  keep_crowds_in_frame(procedure);
}

}  // namespace

void run_passes(FlatProgram& program) {
  for (Procedure& procedure : program.procedures) order_nodes(procedure);
  for (const Group& group : program.groups) {
    for (uint32_t id = group.first_procedure; id < group.end_procedure; ++id)
      finish(program.procedures[id], id, group.first_procedure);
  }
}

}  // namespace lazuli::codegen
