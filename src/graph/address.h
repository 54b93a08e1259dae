// Names for peers, objects and places in a value. Plain values.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace lazuli::graph {

// A peer's number in one heap's Links. It means nothing elsewhere.
using PeerId = uint32_t;
inline constexpr PeerId kSelf = 0;
inline constexpr PeerId kNoPeer = UINT32_MAX;

// Names one value for ever, and every copy of it. The origin is the node that first sent it.
struct Address {
  static constexpr int kSlotBits = 46;

  PeerId origin = kNoPeer;
  uint64_t slot = 0;

  explicit operator bool() const { return origin != kNoPeer; }
  [[nodiscard]] bool is_valid() const { return origin != kNoPeer && slot >> kSlotBits == 0; }
  // The top bit of a slot says that it is in a segment. On the wire it is the lowest, which keeps both kinds
  // short.
  [[nodiscard]] uint64_t wire_slot() const {
    return (slot << 1 & ((uint64_t{1} << kSlotBits) - 1)) | slot >> (kSlotBits - 1);
  }
  // Whether a step from the other is the shorter way to write it.
  [[nodiscard]] bool is_near(Address other) const {
    return origin == other.origin && (slot ^ other.slot) >> (kSlotBits - 1) == 0;
  }
  static Address from_wire(PeerId origin, uint64_t wire_slot) {
    return wire_slot >> kSlotBits != 0 ? Address{}
                                       : Address{origin, wire_slot >> 1 | (wire_slot & 1) << (kSlotBits - 1)};
  }
  bool operator==(const Address&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, Address address) {
    return State::combine(std::move(state), address.origin, address.slot);
  }
};

// Selects the same pointer `count` times.
struct Run {
  uint64_t field = 0;  // A step: see Note [Paths].
  uint64_t count = 0;
};

// The last run comes first, so that a walk can pop them.
using Path = std::vector<Run>;

}  // namespace lazuli::graph
