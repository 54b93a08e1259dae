#include "codegen/cells.h"

#include "codegen/apply.h"
#include "codegen/passes.h"

namespace lazuli::codegen {

namespace {

constexpr int64_t kKindByte = 7;  // Of a header.

void expand(Builder& out, const Instruction& find) {
  const Label away = out.new_node();
  const Label found = out.new_node();
  branch_unless_cell(out, find.args[0], away);
  out.move(find.results, find.args);
  out.jump(found);
  out.start(away);
  out.mark_cold();
  out.emit({.op = Op::Call, .results = find.results, .args = {kFindCell, find.args[0]}, .gives_tuple = true});
  out.jump(found);
  out.start(found);
}

}  // namespace

void branch_unless_cell(Builder& out, Atom reference, Label otherwise) {
  const Label untagged = out.new_node();
  const Label cell = out.new_node();
  out.branch(out.primitive(Primitive::And, {reference, Atom::number(Value::kTagMask)}), {{0, untagged}},
             otherwise);
  out.start(untagged);
  out.branch(out.load_header_part(reference, 0, kKindByte, 8), {{static_cast<uint64_t>(Kind::Cell), cell}},
             otherwise);
  out.start(cell);
}

// The runtime allocates nothing for it.
Procedure find_cell_routine() {
  Builder out("find_cell");
  const Atom reference = Atom::local(out.add_param(Rep::Pointer));
  out.evaluate(reference);
  out.emit({Op::TailCall,
            {},
            {Atom::stub(abi::Stub::Runtime), Atom::number(static_cast<uint64_t>(Primitive::CellFind)),
             reference}});
  return std::move(out.procedure());
}

void expand_cell_searches(Procedure& procedure) {
  Builder out(std::move(procedure));
  for (Label label = 0, end = out.procedure().nodes.size(); label < end; ++label) {
    Node& node = out.procedure().nodes[label];
    if (std::ranges::count(node.instructions, Op::FindCell, &Instruction::op) == 0) continue;
    out.start(label);
    for (Instruction& instruction : std::exchange(node.instructions, {}))
      instruction.op == Op::FindCell ? expand(out, instruction) : out.emit(std::move(instruction));
  }
  procedure = std::move(out.procedure());
}

}  // namespace lazuli::codegen
