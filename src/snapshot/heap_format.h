// How a heap is written. Code has the same addresses in every run, so only pointers into the heap change.
//
// The live objects that start in one granule of addresses form a *slab*, in their order and without the gaps
// between them. A Value is written as:
//
//   an immediate, or a block's constant data   itself
//   an object in the slab of its holder        kNear, plus its distance in bytes from the holder, plus its
//   tag another object                             its slab's number + 1, from bit 32; its offset in bytes;
//   its tag a Remote                                   kRemoteSlab, from bit 32; eight times its number
//
// Distances repeat, so they compress well.
//
// First comes an index: the slabs' sizes, the number of Remotes, the tasks, the keys of mutable state, and
// the values that the writer's owner has numbered. Then come the slabs. A slab's size is two numbers: the
// words of its small objects, and those of its last one if that is larger than a granule. Receipts and the
// entries of bales are written as plain objects. Last come the receipts' bytes, in the order of their
// numbers.
#pragma once

#include <cstdint>

#include "code/abi.h"

namespace lazuli::snapshot {

inline constexpr int kGranuleShift = 14;
inline constexpr size_t kGranuleWords = (size_t{1} << kGranuleShift) / sizeof(uint64_t);

inline constexpr uint64_t kRemoteSlab = UINT32_MAX;
inline constexpr uint64_t kNear = abi::kBlocksEnd + (uint64_t{1} << kGranuleShift);

inline bool is_written_as_it_is(Value value) { return value.is_immediate() || value.bits < abi::kBlocksEnd; }

}  // namespace lazuli::snapshot
