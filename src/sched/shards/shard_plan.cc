#include "sched/shards/shard_plan.h"

#include <algorithm>
#include <bit>

namespace lazuli::sched {

ShardPlan::ShardPlan(const net::Peer& maker, std::span<const net::Peer> owners) : maker_(maker) {
  add_shares({}, owners, std::nullopt);
  find_partners();
}

// The others keep their stretches, since mail is counted by those. A lost shard keeps its partner, which may
// have its spare already.
ShardPlan::ShardPlan(const ShardPlan& earlier, std::span<const net::Peer> owners,
                     absl::FunctionRef<bool(const net::Peer&)> is_lost)
    : maker_(earlier.maker_), edition_(earlier.edition_ + 1) {
  const bool has_lost_any = std::ranges::any_of(earlier.nodes_, is_lost);
  for (Share share : earlier.shares_) {
    if (share.partner && is_lost(*share.partner)) share.partner.reset();
    share.is_new = !has_lost_any;
    is_lost(share.owner) ? add_shares(share.stretch, owners, share.partner) : shares_.push_back(share);
  }
  find_partners();
}

void ShardPlan::add_shares(table::Stretch stretch, std::span<const net::Peer> owners,
                           std::optional<net::Peer> partner) {
  const int depth = std::countr_zero(owners.size());
  const table::Zone first = table::Zone::of_hash(depth, stretch.first);
  for (table::Zone zone = first; zone.number <= table::Zone::of_hash(depth, stretch.last).number;
       ++zone.number) {
    const net::Peer& owner = owners[zone.number - owners.size()];
    if (zone.number == first.number || owner != shares_.back().owner)
      shares_.push_back({zone.stretch(), owner, partner});
    shares_.back().stretch.last = zone.stretch().last;
  }
}

// The nodes of one machine are next to each other.
void ShardPlan::find_partners() {
  for (const Share& share : shares_) nodes_.push_back(share.owner);
  std::ranges::sort(nodes_);
  nodes_.erase(std::ranges::unique(nodes_).begin(), nodes_.end());
  for (Share& share : shares_)
    if (!share.partner && share.owner != maker_ && nodes_.size() > 1)
      share.partner = nodes_[(index_of(share.owner) + nodes_.size() / 2) % nodes_.size()];
}

ShardPlan::ShardPlan(ByteReader& in) : maker_(net::Peer::from_bytes(in.sized())), edition_(in.varint()) {
  for (uint64_t left = in.varint(); left > 0; --left) nodes_.push_back(net::Peer::from_bytes(in.sized()));
  if (!std::ranges::is_sorted(nodes_)) throw Error("malformed plan: its nodes are out of order");
  for (table::Word first = 0; shares_.empty() || first != 0; first = shares_.back().stretch.last + 1) {
    const table::Stretch stretch{first, in.word()};
    const uint64_t owner = in.varint();
    const uint64_t partner = in.varint();
    if (stretch.last < first || owner >= nodes_.size()) throw Error("malformed plan: a share makes no sense");
    shares_.push_back({stretch, nodes_[owner],
                       partner < nodes_.size() ? std::optional(nodes_[partner]) : std::nullopt,
                       in.byte() != 0});
  }
}

void ShardPlan::write(ByteWriter& out) const {
  out.sized(maker_.bytes());
  out.varint(edition_);
  out.varint(nodes_.size());
  for (const net::Peer& node : nodes_) out.sized(node.bytes());
  for (const Share& share : shares_) {
    out.word(share.stretch.last);
    out.varint(index_of(share.owner));
    out.varint(share.partner ? index_of(*share.partner) : nodes_.size());
    out.byte(share.is_new ? 1 : 0);
  }
}

size_t ShardPlan::index_of(const net::Peer& node) const {
  const auto found = std::ranges::lower_bound(nodes_, node);
  return found != nodes_.end() && *found == node ? found - nodes_.begin() : nodes_.size();
}

const ShardPlan::Share& ShardPlan::share_of(table::Zone zone) const {
  return *std::ranges::lower_bound(shares_, zone.stretch().first, {},
                                   [](const Share& share) { return share.stretch.last; });
}

}  // namespace lazuli::sched
