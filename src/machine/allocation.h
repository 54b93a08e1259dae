// A call of a primitive that can make an object of any size in one step, with no safe point. It can be
// weighed before it is made, and put off. So can the calls that Goals::may_show() is asked about.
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
  // Likewise. Each is a root of its own, since a field may be spilled or evicted, and is then not evaluated.
  Value second;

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

  // The call of a long operation, which is made again if its work is lost. Its first argument is an object.
  static Allocation of_long(Primitive primitive, uint64_t a, uint64_t b) {
    if (info(primitive).arguments == "pp") return {primitive, 0, Value{a}, 0, Value{b}};
    return {primitive, b, Value{a}};
  }

  // Throws like run_primitive.
  uint64_t make(heap::Heap& heap) const {
    if (info(primitive).arguments == "pp") return run_primitive(heap, primitive, operand.bits, second.bits);
    const bool has_length = primitive == Primitive::ArrayNew || primitive == Primitive::BytesNew;
    return has_length ? run_primitive(heap, primitive, word, operand.bits)
                      : run_primitive(heap, primitive, operand.bits, word);
  }
};

}  // namespace lazuli::machine
