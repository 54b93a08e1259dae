// A call of a primitive that can make an object of any size in one step, with no safe point. It can be
// weighed before it is made, and put off.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/primitive.h"
#include "code/object.h"
#include "machine/primitives.h"

namespace lazuli::machine {

struct Allocation {
  Primitive primitive = Primitive::BytesNew;
  uint64_t word = 0;
  Value operand;  // Whoever keeps the call past a collection must trace this.
  uint64_t bytes = 0;
  bool is_long = false;

  // Nothing for any other primitive.
  static std::optional<Allocation> of(Primitive primitive, uint64_t a, uint64_t b) {
    switch (primitive) {
      case Primitive::ArrayNew:
        return Allocation{primitive, a, Value{b}, std::min(a, max_length(Kind::Array)) * sizeof(Value)};
      case Primitive::BytesNew:
        return Allocation{primitive, a, {}, a};
      case Primitive::ArrayCopy:
      case Primitive::BytesCopy:
        return Allocation{primitive, 0, Value{a}, Value{a}.header().words() * sizeof(Value)};
      case Primitive::IntegerShift:
        return Allocation{primitive, b, Value{a}, static_cast<int64_t>(b) < 0 ? 0 : b / 8};
      default:
        return std::nullopt;
    }
  }

  // The call of a long operation, which a task that is restored makes again. Its operand holds both
  // arguments.
  static Allocation of_long(heap::Heap& heap, Primitive primitive, uint64_t a, uint64_t b) {
    const std::string_view kinds = info(primitive).arguments;
    const Value both = heap.allocate(Header::make(Kind::Constructor, 0, 2, 2));
    for (size_t index = 0; const uint64_t argument : {a, b}) {
      both.pointer(index) = index < kinds.size() && kinds[index] == 'p' ? Value{argument} : Value{};
      both.raw(index++) = argument;
    }
    return {.primitive = primitive, .operand = both, .is_long = true};
  }

  // Throws like run_primitive.
  uint64_t make(heap::Heap& heap) const {
    const auto argument = [&](size_t index) {
      return operand.pointer(index).is_immediate() ? operand.raw(index) : operand.pointer(index).bits;
    };
    if (is_long) return run_primitive(heap, primitive, argument(0), argument(1));
    const bool has_length = primitive == Primitive::ArrayNew || primitive == Primitive::BytesNew;
    return has_length ? run_primitive(heap, primitive, word, operand.bits)
                      : run_primitive(heap, primitive, operand.bits, word);
  }
};

}  // namespace lazuli::machine
