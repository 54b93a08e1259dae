// The two kinds of heap object that regions have. Thread-safe under heap access.
//
// Both are Remotes. Another evaluator may resolve a reference at any time, which overwrites its first word
// and its header, so its other words are read at fixed places.
#pragma once

#include <bit>
#include <cstdint>

#include "code/object.h"
#include "graph/codec/regions/format.h"
#include "graph/names/address.h"
#include "heap/heap.h"
#include "machine/remote_kind.h"

namespace lazuli::graph {

class Region;

// Stands for a region on this node, which lives as long as it does. It is always old, and never entered.
struct Card {
  enum Pointer : uint8_t {
    kKeeper =
        1,      // At a reader: a placeholder that holds the region, or the card of one that has it as a base.
    kOriginal,  // At its home: the value, until it has been sealed.
    kOutlets,   // An array of the cards of its bases, and then at its home its exits.
    kRoute,     // At a reader: the route to its root, once that has been decoded.
    kPointers,
  };

  static constexpr Header kHeader = remote_header(machine::RemoteKind::Card, kPointers, 1);

  static bool is(Value value) { return !value.is_evaluated() && value.header() == kHeader; }
  static Region& region(Value card) { return *std::bit_cast<Region*>(card.raw(0)); }
  static Value make(heap::Heap& heap, Region& region) {
    const Value card = heap.allocate_small(kHeader, true);
    card.raw(0) = std::bit_cast<uint64_t>(&region);
    card.raw(1) = Value{}.bits;
    return card;
  }
};

// Stands for the root, a piece or an exit of a region.
struct Reference {
  static constexpr uint32_t kPointers = 4;
  static constexpr Header kHeader = remote_header(machine::RemoteKind::Reference, kPointers, 2);

  Value card;
  uint32_t piece = piece::kRoot;
  uint32_t span = 0;  // A hint. See Note [Pieces].
  // Its route is this one, and then a run of one field, which may be empty. See Note [Routes].
  Value route;
  uint32_t field = 0;
  uint32_t count = 0;
  Value parent;            // An old object that has it in that field, or an immediate.
  bool is_column = false;  // One that has yet to be read. See Note [Outboxes].

  static bool is(Value value) { return !value.is_evaluated() && value.header() == kHeader; }
  // For an object that has been one since the last collection.
  static Reference of(Value object) {
    const uint64_t* raws = object.object() + 1 + kPointers;
    return {.card = object.pointer(1),
            .piece = static_cast<uint32_t>(raws[0]),
            .span = static_cast<uint32_t>(raws[0] >> 33),
            .route = object.pointer(2),
            .field = static_cast<uint32_t>(raws[1]),
            .count = static_cast<uint32_t>(raws[1] >> 32),
            .parent = object.pointer(3),
            .is_column = (raws[0] >> 32 & 1) != 0};
  }

  [[nodiscard]] Region& region() const { return Card::region(card); }

  // Into an object with this header, which no other thread can reach yet.
  void store(heap::Heap& heap, Value object) const {
    object.pointer(1) = card;
    heap.write(object.pointer(2), route);
    object.pointer(3) = parent;
    uint64_t* raws = object.object() + 1 + kPointers;
    raws[0] = uint64_t{span} << 33 | uint64_t{is_column} << 32 | piece;
    raws[1] = uint64_t{count} << 32 | field;
    raws[2] = Value{}.bits;
  }
  [[nodiscard]] Value make(heap::Heap& heap, bool is_lasting = false) const {
    const Value object = heap.allocate_small(kHeader, is_lasting);
    store(heap, object);
    return object;
  }
};

}  // namespace lazuli::graph
