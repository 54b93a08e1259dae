// The messages that come while a node gets a run's code. Not thread-safe.
//
// Their links do not break, so nobody asks again: one that somebody may wait for is either kept, or its
// sender is told. Only hints about stealing may be dropped in silence, and they never take the others' room.
#pragma once

#include <cstddef>
#include <vector>

#include "net/transport.h"

namespace lazuli::node {

inline bool is_hint(const net::Message& message) { return message.channel == net::Channel::kHints; }

class EarlyMessages {
 public:
  static constexpr size_t kMaxHints = 256;
  static constexpr size_t kMaxBytes = size_t{16} << 20;  // Of the others.

  // Returns false if there is no room. Nothing of the sender's is then left, and it must be told.
  [[nodiscard]] bool keep(net::Message message);
  // All of one sender's. Returns whether it may wait for an answer.
  bool drop(const net::Peer& sender);
  // In the order in which they came.
  std::vector<net::Message> take();
  // Those who may wait for an answer.
  [[nodiscard]] std::vector<net::Peer> senders() const;

 private:
  std::vector<net::Message> messages_;
  size_t hints_ = 0;
  size_t bytes_ = 0;
};

}  // namespace lazuli::node
