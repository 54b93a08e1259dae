// How a heap is written. Code has the same addresses in every run, so only pointers into the heap change.
//
// The live objects that start in one granule of addresses form a *slab*, in their order and without the gaps
// between them. A Value is written as:
//
//   an immediate, or a block's constant data   itself
//   an object in the slab of its holder        kNear + its distance in bytes from the holder + its tag
//   another object                             its slab's number + 1, from bit 32; its offset; its tag
//   a Remote                                   kRemoteSlab, from bit 32; eight times its number
//   a string that maps a file of stored data   kRemoteSlab, from bit 32; eight times the file's number; its
//   tag
//
// Distances repeat, so they compress well.
//
// First comes an index: Recollection::most_bytes, the slabs' sizes, the number of Remotes, the tasks, the
// keys of mutable state, and the values that the writer's owner has numbered. Then come the slabs. A slab's
// size is two numbers: the words of its small objects, and those of its last one if that is larger than a
// granule. Receipts and the entries of bales are written as plain objects. Last come the receipts' bytes, in
// the order of their numbers, each in a frame that begins with its size.
//
// The slabs of one *tract* of addresses, which in the old space is a chunk, have consecutive numbers. Those
// stay the same all through a run, and in the next if the tract is loaded into a chunk of its own. Their
// small objects make one frame, and each large object has frames of its own. So data that has not changed
// gives the same blobs again, and large Bytes do even if they have moved.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "blob/id.h"
#include "code/abi.h"
#include "heap/arena.h"

namespace lazuli::snapshot {

using blob::Words;

inline constexpr int kGranuleShift = 14;
inline constexpr size_t kGranuleWords = (size_t{1} << kGranuleShift) / sizeof(uint64_t);
inline constexpr size_t kTractSlabs = heap::kChunkWords / kGranuleWords;

inline constexpr uint64_t kRemoteSlab = UINT32_MAX;
inline constexpr uint64_t kNear = abi::kBlocksEnd + (uint64_t{1} << kGranuleShift);

inline bool is_written_as_it_is(Value value) { return value.is_immediate() || value.bits < abi::kBlocksEnd; }

// An object's *place* is how a pointer to it is written in another slab, but for the tag.
inline uint64_t place_of(size_t slab, size_t words_before = 0) {
  return (slab + 1) << 32 | words_before * sizeof(uint64_t);
}

inline bool is_in_a_slab(uint64_t value) {
  return !is_written_as_it_is({value}) && value >> 32 != kRemoteSlab;
}
// These two undo place_of().
inline size_t slab_of(uint64_t value) { return (value >> 32) - 1; }
inline size_t word_of(uint64_t value) { return static_cast<uint32_t>(value) / sizeof(uint64_t); }

// A field of the object at that place, as another slab would have it.
inline uint64_t from_afar(uint64_t field, uint64_t place) {
  return field >> 32 == 0 && !is_written_as_it_is({field}) ? place + field - kNear : field;
}

// Gives each small object of the slab at that place, with its own. Throws Error.
template <typename Word>
void for_each_object(std::span<Word> slab, uint64_t place, const auto& visit) {
  while (!slab.empty()) {
    const size_t words = Header{slab[0]}.words();
    if (words > slab.size()) throw Error("a part of a snapshot is malformed");
    visit(slab.first(words), place);
    place += words * sizeof(uint64_t);
    slab = slab.subspan(words);
  }
}

struct SlabSize {
  size_t small_words = 0;
  size_t large_words = 0;
  bool is_bytes = false;  // The large one is.
};

struct FramePlan {
  size_t slab = 0;
  size_t words = 0;
  // In that slab's large object. Without it, the frame has the small ones of the tract that begins there.
  std::optional<size_t> offset;
};
std::vector<FramePlan> plan_frames(std::span<const SlabSize> sizes);

}  // namespace lazuli::snapshot
