// Who owns the targets of one exchange, as its maker has decided. A plain value.
#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "net/peer.h"
#include "table/entries.h"

namespace lazuli::sched {

class ShardPlan {
 public:
  using Share = std::pair<table::Stretch, net::Peer>;

  // From the owner of each shard. Their number is a power of two.
  ShardPlan(const net::Peer& maker, std::span<const net::Peer> owners);
  // Throws Error.
  ShardPlan(const net::Peer& maker, ByteReader& in);
  void write(ByteWriter& out) const;

  [[nodiscard]] const net::Peer& maker() const { return maker_; }
  // In order. They cover all hashes.
  [[nodiscard]] std::span<const Share> shares() const { return shares_; }
  // Each once, in order.
  [[nodiscard]] std::span<const net::Peer> nodes() const { return nodes_; }
  // The one that has the first hash.
  [[nodiscard]] const Share& share_of(table::Zone zone) const;
  // Who keeps its spare: on another machine if there is one. The maker's own need none, since they die with
  // it.
  [[nodiscard]] std::optional<net::Peer> partner_of(table::Zone zone) const;

 private:
  void list_nodes();

  net::Peer maker_;
  std::vector<Share> shares_;
  std::vector<net::Peer> nodes_;
};

}  // namespace lazuli::sched
