#include "sched/shards/shard_plan.h"

#include <algorithm>
#include <bit>

namespace lazuli::sched {

ShardPlan::ShardPlan(const net::Peer& maker, std::span<const net::Peer> owners) : maker_(maker) {
  add_shares({}, owners, std::nullopt);
  list_nodes();
  ring_ = nodes_;
  for (Share& share : shares_)
    if (share.owner != maker_) share.seat = index_of(share.owner);
}

// The others keep their stretches, since mail is counted by those. A lost shard keeps its partner, which may
// have its spare already.
ShardPlan::ShardPlan(const ShardPlan& earlier, std::span<const net::Peer> owners,
                     absl::FunctionRef<bool(const net::Peer&)> is_lost)
    : maker_(earlier.maker_), edition_(earlier.edition_ + 1), ring_(earlier.ring_) {
  std::ranges::replace_if(ring_, is_lost, net::Peer{});
  const bool has_lost_any = std::ranges::any_of(earlier.nodes_, is_lost);
  for (Share share : earlier.shares_) {
    share.is_new = !has_lost_any;
    is_lost(share.owner) ? add_shares(share.stretch, owners, share.seat) : shares_.push_back(share);
  }
  list_nodes();
}

void ShardPlan::add_shares(table::Stretch stretch, std::span<const net::Peer> owners,
                           std::optional<size_t> seat) {
  const int depth = std::countr_zero(owners.size());
  const table::Zone first = table::Zone::of_hash(depth, stretch.first);
  for (table::Zone zone = first; zone.number <= table::Zone::of_hash(depth, stretch.last).number;
       ++zone.number) {
    const net::Peer& owner = owners[zone.number - owners.size()];
    if (zone.number == first.number || owner != shares_.back().owner)
      shares_.push_back({zone.stretch(), owner, seat});
    shares_.back().stretch.last = zone.stretch().last;
  }
}

void ShardPlan::list_nodes() {
  for (const Share& share : shares_) nodes_.push_back(share.owner);
  std::ranges::sort(nodes_);
  nodes_.erase(std::ranges::unique(nodes_).begin(), nodes_.end());
}

ShardPlan::ShardPlan(ByteReader& in) : maker_(net::Peer::from_bytes(in.sized())), edition_(in.varint()) {
  for (uint64_t left = in.varint(); left > 0; --left) ring_.push_back(net::Peer::from_bytes(in.sized()));
  for (table::Word first = 0; shares_.empty() || first != 0; first = shares_.back().stretch.last + 1) {
    const table::Stretch stretch{first, in.word()};
    if (stretch.last < first) throw Error("malformed plan: its stretches are out of order");
    const net::Peer owner = net::Peer::from_bytes(in.sized());
    const uint64_t seat = in.varint();
    shares_.push_back(
        {stretch, owner, seat < ring_.size() ? std::optional(seat) : std::nullopt, in.byte() != 0});
  }
  list_nodes();
}

void ShardPlan::write(ByteWriter& out) const {
  out.sized(maker_.bytes());
  out.varint(edition_);
  out.varint(ring_.size());
  for (const net::Peer& node : ring_) out.sized(node.bytes());
  for (const Share& share : shares_) {
    out.word(share.stretch.last);
    out.sized(share.owner.bytes());
    out.varint(share.seat.value_or(ring_.size()));
    out.byte(share.is_new ? 1 : 0);
  }
}

// The nodes of one machine are next to each other, so partners are across the ring. One connection carries
// only a part of what a machine can send, so a large table's spares go to several. Any two deaths are then
// likelier to lose a shard.
std::optional<net::Peer> ShardPlan::partner_of(table::Zone zone) const {
  constexpr int kLeastStripedDepth = 9;
  constexpr size_t kMostPartners = 16;
  const std::optional<size_t> seat = share_of(zone).seat;
  const size_t size = ring_.size();
  if (!seat || size == 1) return std::nullopt;
  const size_t partners = zone.depth() < kLeastStripedDepth ? 1 : std::min(kMostPartners, (size + 1) / 2);
  const size_t first = size / 2 - (partners - 1) / 2 + zone.number % partners;
  for (size_t step = first; step < first + size; ++step)
    if (const net::Peer& node = ring_[(*seat + step) % size]; step % size != 0 && node != net::Peer{})
      return node;
  return std::nullopt;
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
