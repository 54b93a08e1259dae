// The cluster's nodes at one moment, sorted, so those of one machine are together. A node makes this once for
// each change of membership, and all its jobs share it. Nodes that have the same list name it to each other
// by its digest. Immutable, and cheap to copy.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "net/peer.h"

namespace lazuli::sched {

class Members {
 public:
  explicit Members(std::vector<net::Peer> sorted = {});
  // Throws Error.
  static Members decode(std::string_view bytes);
  [[nodiscard]] std::string encode() const;

  [[nodiscard]] std::span<const net::Peer> all() const { return *peers_; }
  [[nodiscard]] std::span<const net::Peer> on_machine_of(const net::Peer& peer) const;
  [[nodiscard]] uint64_t digest() const { return digest_; }

 private:
  std::shared_ptr<const std::vector<net::Peer>> peers_;
  uint64_t digest_;
};

}  // namespace lazuli::sched
