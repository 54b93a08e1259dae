// How a heap is written. Code has the same addresses in every run, so only pointers into the heap change.
//
// The live objects that start in one granule of addresses form a *slab*, in their order and without the gaps
// between them. A large object is a slab by itself. A Value is written as:
//
//   an immediate, or a block's constant data   itself
//   an object                                  its slab's number + 1, from bit 32; its offset in bytes; its
//   tag a Remote                                   kRemoteSlab, from bit 32; eight times its number
//
// First comes an index: the slabs' sizes, the number of Remotes, the tasks, the keys of mutable state, and
// the values that the writer's owner has numbered. Then come the slabs.
#pragma once

#include <cstdint>

#include "code/abi.h"

namespace lazuli::snapshot {

inline constexpr uint64_t kRemoteSlab = UINT32_MAX;

inline bool is_written_as_it_is(Value value) { return value.is_immediate() || value.bits < abi::kBlocksEnd; }

}  // namespace lazuli::snapshot
