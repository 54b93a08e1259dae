// New arrays and copies that are too long for generated code to make, but so short that the way through
// handle_call would take longer than the work. They are made in place at hp.
#include <algorithm>
#include <cstring>

#include "base/primitive.h"
#include "code/abi.h"
#include "machine/handlers.h"

namespace lazuli::machine {

// Generated code passes a safe point soon after any call, and the nursery has slack past its limit.
Reply handle_array(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b, const uint64_t* limit) noexcept {
  constexpr uint64_t kMostWords = 1024;
  static_assert(kMostWords * sizeof(uint64_t) <= abi::kAllocationSlackBytes);
  const auto primitive = static_cast<Primitive>(call);
  const bool is_new = primitive == Primitive::ArrayNew || primitive == Primitive::BytesNew;
  const Header header = !is_new
                            ? Value{a}.header().unmarked()
                            : Header::of_length(primitive == Primitive::ArrayNew ? Kind::Array : Kind::Bytes,
                                                std::min(a, kMostWords * sizeof(uint64_t)));
  const size_t words = header.words();
  if (words > kMostWords || hp > limit) return handle_call(hp, call, a, b);
  hp[0] = header.bits;
  if (primitive == Primitive::ArrayNew) {
    std::fill(hp + 1, hp + words, b);
  } else if (is_new) {
    std::memset(hp + 1, 0, (words - 1) * sizeof(uint64_t));
  } else {
    std::memcpy(hp + 1, Value{a}.data(), (words - 1) * sizeof(uint64_t));
  }
  return {hp + words, Value::of(hp).bits};
}

}  // namespace lazuli::machine
