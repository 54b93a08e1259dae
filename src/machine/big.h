// How an Integer that does not fit a word is laid out.
//
// A Big's bytes are its signed count of limbs, then the limbs. They are always on the same node as the Big,
// since a packet never leaves Bytes behind.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "code/object.h"

namespace lazuli::machine {

inline constexpr Header kBig = Header::make(Kind::Constructor, 1, 1);

constexpr Header limbs_header(size_t limbs) {
  return Header::make(Kind::Bytes, (1 + limbs) * sizeof(uint64_t));
}

inline uint64_t* words_of(Value big) {
  const Value bytes = follow(big.pointer(0));
  LAZULI_CHECK_JOB(bytes.is_evaluated());
  return bytes.object() + 1;
}

}  // namespace lazuli::machine
