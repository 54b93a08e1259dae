// The packer's inner loop. It writes what needs no address and no decision: immediates, leaves, anonymous
// objects, and second pointers to numbered ones. See Note [Landmarks]. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

#include "graph/codec/packets/listing.h"
#include "graph/codec/packets/packet_writer.h"
#include "graph/codec/walk.h"

namespace lazuli::graph {

class Copier {
 public:
  // The note of an evaluated object's frame: its number, and these.
  static constexpr uint64_t kPrivate = uint64_t{1} << 32;
  static constexpr uint64_t kSentBefore = uint64_t{1} << 33;  // In an earlier packet.

  struct Rules {
    Order order = Order::BreadthFirst;
    size_t limit_bytes = 0;  // Of the packet.
    size_t private_limit_bytes = 0;
    size_t wary_until = 0;  // While fewer objects have been numbered.
  };

  Copier(PacketWriter& writer, Walk& walk, Listing& listing)
      : writer_(writer), walk_(walk), listing_(listing) {}

  // Numbers an evaluated object that the packer has put with an address, and pushes it.
  void push_named(Value object, uint64_t note, Order order);
  // Goes on until the walk ends, or comes to a pointer that is the packer's business.
  void run(const Rules& rules);

 private:
  enum class Stop : uint8_t { kEnd, kDecision, kShape };

  Stop run_stretch(Rules rules);

  PacketWriter& writer_;
  Walk& walk_;
  Listing& listing_;
};

}  // namespace lazuli::graph
