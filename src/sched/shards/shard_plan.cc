#include "sched/shards/shard_plan.h"

#include <algorithm>
#include <bit>

namespace lazuli::sched {

ShardPlan::ShardPlan(const net::Peer& maker, std::span<const net::Peer> owners) : maker_(maker) {
  for (size_t shard = 0; shard < owners.size(); ++shard) {
    const table::Stretch stretch = table::Zone::of_shard(std::countr_zero(owners.size()), shard).stretch();
    if (shard == 0 || owners[shard] != owners[shard - 1]) shares_.emplace_back(stretch, owners[shard]);
    shares_.back().first.last = stretch.last;
  }
  list_nodes();
}

ShardPlan::ShardPlan(const net::Peer& maker, ByteReader& in) : maker_(maker) {
  for (table::Word first = 0; shares_.empty() || first != 0; first = shares_.back().first.last + 1) {
    const table::Stretch stretch{first, in.word()};
    if (stretch.last < first) throw Error("malformed plan: its stretches are out of order");
    shares_.emplace_back(stretch, net::Peer::from_bytes(in.sized()));
  }
  list_nodes();
}

void ShardPlan::list_nodes() {
  for (const auto& [stretch, owner] : shares_) nodes_.push_back(owner);
  std::ranges::sort(nodes_);
  nodes_.erase(std::ranges::unique(nodes_).begin(), nodes_.end());
}

void ShardPlan::write(ByteWriter& out) const {
  for (const auto& [stretch, owner] : shares_) {
    out.word(stretch.last);
    out.sized(owner.bytes());
  }
}

const ShardPlan::Share& ShardPlan::share_of(table::Zone zone) const {
  return *std::ranges::lower_bound(shares_, zone.stretch().first, {},
                                   [](const Share& share) { return share.first.last; });
}

// The nodes of one machine are next to each other.
std::optional<net::Peer> ShardPlan::partner_of(table::Zone zone) const {
  const net::Peer& owner = share_of(zone).second;
  if (owner == maker_ || nodes_.size() == 1) return std::nullopt;
  return nodes_[(std::ranges::lower_bound(nodes_, owner) - nodes_.begin() + nodes_.size() / 2) %
                nodes_.size()];
}

}  // namespace lazuli::sched
