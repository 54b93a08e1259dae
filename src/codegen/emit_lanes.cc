// The instructions of vector loops. Each lane is a whole Word, and LLVM narrows those that it can.
#include <llvm/IR/PatternMatch.h>

#include "base/error.h"
#include "codegen/builder.h"
#include "codegen/emitter.h"

namespace lazuli::codegen {

llvm::Type* Emitter::lanes_type(unsigned bits) {
  return llvm::FixedVectorType::get(ir_.getIntNTy(bits), kLanes);
}

Emitter::Word Emitter::get_lanes(const Atom& atom) {
  return atom.is_local() ? values_[atom.as_local()] : llvm::ConstantInt::get(lanes_type(), atom.value);
}

void Emitter::spread(const Instruction& instruction) {
  const Word steps =
      ir_.CreateMul(ir_.CreateStepVector(lanes_type()), get_lanes(Atom::number(instruction.number)));
  set(instruction.results[0], ir_.CreateAdd(ir_.CreateVectorSplat(kLanes, get(instruction.args[0])), steps));
}

void Emitter::lanewise(const Instruction& instruction) {
  if (item_bytes(instruction.primitive) > 0) return access_lanes(instruction);
  Words args;
  for (const Atom& arg : instruction.args) args.push_back(get_lanes(arg));
  Word result = narrowed(instruction.primitive, args[0], args[1]);
  if (instruction.primitive == Primitive::ChooseIfLess)
    result = ir_.CreateSelect(ir_.CreateICmpSLT(args[0], args[1]), args[2], args[3]);
  if (result == nullptr) result = word_primitive(instruction.primitive, args[0], args[1]);
  set(instruction.results[0], ir_.CreateZExt(result, lanes_type()));
}

// The library's ways to cut a Word down to a narrow type, as the casts that LLVM sees through. Otherwise
// null.
Emitter::Word Emitter::narrowed(Primitive primitive, Word a, Word b) {
  using llvm::PatternMatch::m_Shl;
  using llvm::PatternMatch::m_SpecificInt;
  using llvm::PatternMatch::m_Value;
  using llvm::PatternMatch::match;
  for (const unsigned bits : {8U, 16U, 32U}) {
    if (primitive == Primitive::And && match(b, m_SpecificInt(UINT64_MAX >> (64 - bits))))
      return ir_.CreateTrunc(a, lanes_type(bits));
    Word shifted = nullptr;
    if (primitive == Primitive::ShiftRight && match(b, m_SpecificInt(64 - bits)) &&
        match(a, m_Shl(m_Value(shifted), m_SpecificInt(64 - bits))))
      return ir_.CreateSExt(ir_.CreateTrunc(shifted, lanes_type(bits)), lanes_type());
  }
  return nullptr;
}

void Emitter::access_lanes(const Instruction& instruction) {
  const unsigned bytes = item_bytes(instruction.primitive);
  const bool falls = instruction.number < 0;
  const auto in_order = [&](Word items) { return falls ? ir_.CreateVectorReverse(items) : items; };
  const Word item =
      ir_.CreateAdd(get(instruction.args[0]), ir_.CreateMul(get(instruction.args[1]), number(bytes)));
  const Word lowest = address(item, offset_of(1, 1) - (falls ? (kLanes - 1) * bytes : 0));
  if (instruction.results.empty()) {
    const Word items = ir_.CreateTrunc(get_lanes(instruction.args[2]), lanes_type(8 * bytes));
    ir_.CreateAlignedStore(in_order(items), lowest, llvm::Align(1));
  } else {
    const Word items = ir_.CreateAlignedLoad(lanes_type(8 * bytes), lowest, llvm::Align(1));
    set(instruction.results[0], ir_.CreateZExt(in_order(items), lanes_type()));
  }
}

Emitter::Word Emitter::reduce(Primitive primitive, Word lanes) {
  // clang-format off
  switch (primitive) {
    case Primitive::Add: return ir_.CreateAddReduce(lanes);
    case Primitive::And: return ir_.CreateAndReduce(lanes);
    case Primitive::Or: return ir_.CreateOrReduce(lanes);
    case Primitive::Xor: return ir_.CreateXorReduce(lanes);
    case Primitive::Max: return ir_.CreateIntMaxReduce(lanes, /*IsSigned=*/true);
    case Primitive::Min: return ir_.CreateIntMinReduce(lanes, /*IsSigned=*/true);
    default: throw Error("the primitive {} cannot combine lanes", info(primitive).name);
  }
  // clang-format on
}

}  // namespace lazuli::codegen
