// The heap objects that stand for what has left a full heap. Both kinds are Remotes, and are always old.
//
// Note [Bales]
// A bale is a closed part of the graph, thunks included, as bytes. It has one copy, and comes back whole when
// any way into it is entered, so no thunk in it needs a name. What it costs the heap follows its cut:
//
//     a field --> entry --> tag: [ body, exit, exit, ... ] --> what the bale's objects pointed to
//     a field --> entry ----^       '--> receipt, for the bytes in the cellar; or whatever that has become
//
// The collector sees only these ordinary pointers. So a bale lives while an entry does, and keeps its exits,
// and cycles through bales are collected like any other.
//
// The objects lie end to end. A pointer in one is an immediate, a block's constant data, kInner plus a
// distance in bytes from that pointer, or kExit plus eight times the number of an exit, from 1. Note
// [Parcels] says how those words make the body.
#pragma once

#include <algorithm>
#include <cstdint>

#include "code/abi.h"
#include "heap/old_space.h"
#include "machine/remote_kind.h"

namespace lazuli::machine {

// Evaluates to Bytes. Its raw words are their number in the cellar, and their weight there.
inline constexpr Header kReceipt = remote_header(RemoteKind::Receipt, 0, 2);
// Points to its bale's tag. Its first raw word is a Spot.
inline constexpr Header kBaleEntry = remote_header(RemoteKind::BaleEntry, 1, 1);

// From this index on, constructors are the runtime's own, such as the links of routes. They are never baled.
inline constexpr uint32_t kFirstOwnConstructor = 0xffff'ff00;

inline bool is_receipt(Value value) { return !value.is_evaluated() && value.header() == kReceipt; }
inline bool is_spilled(Header header) { return header == kReceipt || header == kBaleEntry; }
inline bool is_spilled(Value value) { return !value.is_evaluated() && is_spilled(value.header()); }

struct BalingPlan {
  size_t bale_bytes = 0;
  size_t most_loose_bytes = 0;  // It stops once the loose lots really take more memory.
  bool takes_thunks = true;
  bool makes_parcels = false;  // `bale_bytes` is then the size of those.
};

namespace bale {

inline constexpr uint64_t kInner = uint64_t{1} << 40;
inline constexpr uint64_t kExit = uint64_t{1} << 41;
inline constexpr int kOffsetBits = 23;
inline constexpr size_t kMaxWords = size_t{1} << kOffsetBits;

inline bool is_literal(Value value) { return value.is_immediate() || value.bits < abi::kBlocksEnd; }

inline uint64_t inner(size_t field_offset, size_t offset) {
  return kInner + (offset - field_offset) * sizeof(uint64_t);
}

// Most objects are small, and every space has room beyond its last one.
inline void copy_words(const uint64_t* from, size_t words, uint64_t* to) {
  words <= heap::kSmallWords ? std::copy_n(from, heap::kSmallWords, to) : std::copy_n(from, words, to);
}

// Where an object has gone.
struct Spot {
  uint64_t bits = 0;

  static Spot at(uint64_t number, size_t offset_words) { return {number << kOffsetBits | offset_words}; }
  [[nodiscard]] uint64_t number() const { return bits >> kOffsetBits; }  // Of its bale.
  [[nodiscard]] size_t offset_words() const { return bits % kMaxWords; }
};

}  // namespace bale
}  // namespace lazuli::machine
