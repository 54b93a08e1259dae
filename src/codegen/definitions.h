// What the passes that open arrays need to know of instructions.
#pragma once

#include "codegen/flat.h"

namespace lazuli::codegen {

// Whether it leaves its local with the same meaning, and so does not count as a definition.
inline bool refines(const Instruction& instruction) {
  return instruction.op == Op::Evaluate || instruction.op == Op::Shorten;
}

inline bool is_primitive(const Instruction& instruction, Primitive primitive) {
  return instruction.op == Op::Primitive && instruction.primitive == primitive;
}

inline bool takes_length(const Instruction& instruction) {
  return is_primitive(instruction, Primitive::BytesLength) ||
         is_primitive(instruction, Primitive::ArrayLength);
}

// Whether it is a step on the way from a record to an array's items, whose result depends only on its
// argument. The Cell of an array holds the same store for life.
inline bool opens(const Instruction& instruction) {
  return instruction.op == Op::Constant || instruction.op == Op::FindCell || instruction.record ||
         is_primitive(instruction, Primitive::CellOpen) || takes_length(instruction);
}

inline bool is_same_operation(const Instruction& a, const Instruction& b) {
  return a.op == b.op && a.primitive == b.primitive && a.number == b.number && a.record == b.record &&
         a.args == b.args;
}

}  // namespace lazuli::codegen
