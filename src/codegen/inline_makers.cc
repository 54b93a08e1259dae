// Copies to its callers a procedure that only allocates one thunk and returns it: a maker of core/twins.h.
// Core cannot, since each copy of the thunk would there get code of its own. Here the copies name the same
// code.
#include <algorithm>

#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

bool is_maker(const Procedure& procedure) {
  if (procedure.nodes.size() != 1) return false;
  const std::vector<Instruction>& steps = procedure.nodes[0].instructions;
  if (steps.size() < 2 || steps.back().op != Op::Return || steps.back().args.size() != 1) return false;
  const Instruction& allocation = steps.end()[-2];
  return allocation.op == Op::Allocate && allocation.shapes.size() == 1 && allocation.shapes[0].tag == 0 &&
         std::all_of(steps.begin(), steps.end() - 2,
                     [](const Instruction& step) { return step.op == Op::Load; });
}

void append_copy(const Procedure& maker, const Instruction& call, Procedure& caller,
                 std::vector<Instruction>& steps) {
  const Local first = caller.locals.size();
  caller.locals.insert(caller.locals.end(), maker.locals.begin(), maker.locals.end());
  Instruction& arguments =
      steps.emplace_back(Op::Move, maker.params, Atoms(call.args.begin() + 1, call.args.end()));
  for (Local& param : arguments.results) param += first;
  for (Instruction step : maker.nodes[0].instructions) {
    for (Local& result : step.results) result += first;
    for (Atom& arg : step.args) arg.value += arg.is_local() ? first : 0;
    steps.push_back(step.op == Op::Return ? Instruction{Op::Move, call.results, step.args} : step);
  }
}

}  // namespace

void inline_makers(Procedure& procedure, const std::vector<Procedure>& all) {
  const auto calls_maker = [&](const Instruction& step) {
    if (step.op != Op::Call || !step.gives_tuple || step.results.size() != 1) return false;
    const Atom& code = step.args[0];
    return code.is_symbol() && code.symbol_kind == Symbol::Kind::Code && is_maker(all[code.value]) &&
           all[code.value].params.size() + 1 == step.args.size();
  };
  for (Node& node : procedure.nodes) {
    if (std::ranges::none_of(node.instructions, calls_maker)) continue;
    for (Instruction& step : std::exchange(node.instructions, {})) {
      if (calls_maker(step)) {
        append_copy(all[step.args[0].value], step, procedure, node.instructions);
      } else {
        node.instructions.push_back(std::move(step));
      }
    }
  }
}

}  // namespace lazuli::codegen
