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

// Of a walk over a value.
enum class Order : uint8_t {
  BreadthFirst,
  DepthFirst,
  Spine,  // Breadth-first, but only last pointers are followed.
};

}  // namespace lazuli::graph
