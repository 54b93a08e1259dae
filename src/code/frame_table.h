// The frame of every return address in a mapped block. The loader fills it. It shadows the code with one
// number for every four bytes, so a look-up is two loads. One thread may add frames while others look up
// those of code that has run.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "code/abi.h"
#include "code/block.h"

namespace lazuli::code {

namespace internal {

inline uint32_t* shadow = nullptr;    // One more than an index in `frames`, or 0.
inline abi::Frame* frames = nullptr;  // It never moves, since collectors read it while blocks are added.

inline uint32_t& shadow_of(uint32_t address) {
  return shadow[(address - abi::kBlocksAddress) / sizeof(uint32_t)];
}

}  // namespace internal

inline const abi::Frame& frame_at(uint32_t return_address) {
  const uint32_t number = internal::shadow_of(return_address);
  LAZULI_CHECK(number != 0);
  return internal::frames[number - 1];
}

// These two throw Error if the table's addresses are not yet reserved, and cannot be.
void reserve_frames();
void add_frame(uint32_t image_address, const CallSite& site);
void clear_frames();

}  // namespace lazuli::code
