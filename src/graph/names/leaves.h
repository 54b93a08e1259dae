// Tells the values that never have an address. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

#include "code/object.h"

namespace lazuli::graph {

inline constexpr size_t kMaxLeafWords = 4;

// Small objects without pointers are copied wherever they occur: that costs less than keeping their sharing.
inline bool has_identity(Header header) {
  if (header.kind() <= Kind::Function) return header.pointers() > 0 || header.raws() > kMaxLeafWords;
  if (header.kind() == Kind::Bytes) return header.byte_count() > kMaxLeafWords * sizeof(uint64_t);
  return header.kind() != Kind::Array || header.low() > 0;
}

inline bool is_leaf(Value value) {
  return value.is_immediate() || (value.is_evaluated() && !has_identity(value.header()));
}

}  // namespace lazuli::graph
