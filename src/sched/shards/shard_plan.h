// Who owns the targets of one exchange, as its maker has decided. A plain value.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "net/peer.h"
#include "table/entries.h"

namespace lazuli::sched {

class ShardPlan {
 public:
  struct Share {
    table::Stretch stretch;
    net::Peer owner;
    // The place in the ring that its partners are counted from. The maker's own shards need none, since they
    // die with it.
    std::optional<size_t> seat;
    // Otherwise it has its mail already, but for that of the sources in stretches that are new.
    bool is_new = true;

    bool operator==(const Share&) const = default;
  };

  // From the owner of each shard. Their number is a power of two.
  ShardPlan(const net::Peer& maker, std::span<const net::Peer> owners);
  // For posting again: see Note [Posting again]. The shards of lost nodes go to those owners. If none is
  // lost, all shares are new.
  ShardPlan(const ShardPlan& earlier, std::span<const net::Peer> owners,
            absl::FunctionRef<bool(const net::Peer&)> is_lost);
  // Throws Error.
  explicit ShardPlan(ByteReader& in);
  void write(ByteWriter& out) const;

  bool operator==(const ShardPlan&) const = default;

  [[nodiscard]] const net::Peer& maker() const { return maker_; }
  // How many plans the exchange had before.
  [[nodiscard]] uint64_t edition() const { return edition_; }
  // In order. They cover all hashes.
  [[nodiscard]] std::span<const Share> shares() const { return shares_; }
  // Each once, in order.
  [[nodiscard]] std::span<const net::Peer> nodes() const { return nodes_; }
  // Or the number of nodes, for one that owns nothing.
  [[nodiscard]] size_t index_of(const net::Peer& node) const;
  // The one that has the first hash.
  [[nodiscard]] const Share& share_of(table::Zone zone) const;
  // Who keeps its spare: on another machine if there is one.
  [[nodiscard]] std::optional<net::Peer> partner_of(table::Zone zone) const;

 private:
  void add_shares(table::Stretch stretch, std::span<const net::Peer> owners, std::optional<size_t> seat);
  void list_nodes();

  net::Peer maker_;
  uint64_t edition_ = 0;
  std::vector<Share> shares_;
  std::vector<net::Peer> nodes_;
  std::vector<net::Peer> ring_;  // The nodes of the first edition. One that is lost is Peer{}.
};

}  // namespace lazuli::sched
