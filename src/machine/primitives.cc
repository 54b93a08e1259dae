#include "machine/primitives.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>

#include "machine/unicode.h"

namespace lazuli::machine {
namespace {

Value allocate_sequence(heap::Heap& heap, Kind kind, uint64_t length) {
  if (length > max_length(kind))
    throw heap::OutOfMemory("out of memory: an array of {} elements is too long", length);
  return heap.allocate(Header::of_length(kind, length));
}

template <typename Real>
uint64_t shortest_digits(heap::Heap& heap, Real value) {
  std::array<char, 32> text{};
  const char* end = std::to_chars(text.begin(), text.end(), value, std::chars_format::scientific).ptr;
  return heap.make_bytes({text.data(), end}).bits;
}

}  // namespace

uint64_t run_primitive(heap::Heap& heap, Primitive primitive, uint64_t a, uint64_t b) {
  const auto code_point = static_cast<int32_t>(a);
  switch (primitive) {
    case Primitive::ArrayNew: {
      const Value array = allocate_sequence(heap, Kind::Array, a);
      std::ranges::fill(array.pointers(), Value{b});
      return array.bits;
    }
    case Primitive::ArrayCopy: {
      const Value array = heap.allocate(Value{a}.header().unmarked());
      std::ranges::copy(Value{a}.pointers(), array.pointers().begin());
      return array.bits;
    }
    case Primitive::BytesNew: {
      const Value bytes = allocate_sequence(heap, Kind::Bytes, a);
      std::fill_n(bytes.data(), a, 0);
      return bytes.bits;
    }
    case Primitive::BytesCopy:
      return heap.make_bytes(Value{a}.bytes()).bits;
    case Primitive::DoubleDigits:
      return shortest_digits(heap, std::bit_cast<double>(a));
    case Primitive::FloatDigits:
      return shortest_digits(heap, std::bit_cast<float>(static_cast<uint32_t>(a)));
    case Primitive::CharCategory:
      return unicode::category(code_point);
    case Primitive::CharToUpper:
      return unicode::to_upper(code_point);
    case Primitive::CharToLower:
      return unicode::to_lower(code_point);
    case Primitive::CharToTitle:
      return unicode::to_title(code_point);
    default:
      return run_integer_primitive(heap, primitive, a, b);
  }
}

}  // namespace lazuli::machine
