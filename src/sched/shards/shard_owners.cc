#include "sched/shards/shard_owners.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "policy/owners.h"

namespace lazuli::sched {
namespace {

// A node that answers later takes its shards from the others, which costs what they hold by then.
constexpr Duration kPatience = 200ms;
constexpr Duration kLongestGap = 10s;

}  // namespace

ShardOwners::ShardOwners(const net::Peer& self, ShardLinks& links, size_t threads, size_t memory_bytes)
    : self_(self), links_(links) {
  nodes_[self] = {.is_present = true,
                  .threads = threads,
                  .memory_bytes = memory_bytes,
                  .speed = static_cast<double>(threads)};
}

void ShardOwners::on_roll_call(const net::Peer& from) {
  ByteWriter out = begin_message(ShardMessage::kPresent);
  out.varint(nodes_.at(self_).threads);
  out.varint(nodes_.at(self_).memory_bytes);
  links_.send_about_shards(from, out.take(), net::Priority::kUrgent);
}

void ShardOwners::on_present(const net::Peer& peer, ByteReader& in) {
  Node& node = nodes_[peer];
  node.is_present = true;
  node.gap = Node().gap;
  node.next_call = {};
  node.threads = std::max<size_t>(in.varint(), 1);
  node.memory_bytes = std::max<size_t>(in.varint(), 1);
  if (node.speed == 0) node.speed = static_cast<double>(node.threads);
}

void ShardOwners::on_peer_lost(const net::Peer& peer, Time now) {
  const auto node = nodes_.find(peer);
  if (node == nodes_.end() || peer == self_) return;
  node->second.is_present = false;
  node->second.next_call = now + node->second.gap;
}

Time ShardOwners::call(Time now) {
  if (!patient_until_) patient_until_ = now + kPatience;
  // The root is asked whether to spread only a moment after its start.
  if (!roster_) return std::min(*patient_until_, now + 1ms);
  Time until = now;
  for (size_t place = 0; place < roster_->size(); ++place) {
    if (!roster_->is_present(place) || roster_->at(place) == self_) continue;
    Node& node = nodes_[roster_->at(place)];
    if (node.is_present) continue;
    if (now >= node.next_call) {
      links_.send_about_shards(roster_->at(place), begin_message(ShardMessage::kRollCall).take(),
                               net::Priority::kUrgent);
      node.next_call = now + std::exchange(node.gap, std::min(2 * node.gap, kLongestGap));
    }
    until = std::min(node.next_call, *patient_until_);
  }
  return until;
}

bool ShardOwners::is_able(const net::Peer& peer) const {
  const auto node = nodes_.find(peer);
  return node != nodes_.end() && node->second.is_present;
}

std::vector<net::Peer> ShardOwners::assign(size_t shards) {
  std::vector<net::Peer> peers(shards, self_);
  if (!roster_) return peers;
  std::vector<policy::Candidate> candidates(roster_->size());
  bool has_any = false;
  for (size_t place = 0; place < roster_->size(); ++place) {
    const net::Peer& peer = roster_->at(place);
    if (!is_able(peer) || (peer != self_ && !(roster_->is_present(place) && roster_->takes_work(place))))
      continue;
    const Node& node = nodes_.at(peer);
    candidates[place] = {node.speed, static_cast<double>(node.memory_bytes), peer == self_};
    has_any = true;
  }
  if (!has_any) return peers;
  shares_ = policy::shares(candidates, table_bytes_);
  auto nearest = places_.lower_bound(shards);
  if (nearest == places_.end() && !places_.empty()) --nearest;
  std::vector<size_t> places =
      policy::owners(shards, shares_, nearest == places_.end() ? std::span<const size_t>() : nearest->second);
  std::ranges::transform(places, peers.begin(), [&](size_t place) { return roster_->at(place); });
  places_[shards] = std::move(places);
  return peers;
}

void ShardOwners::learn(const ShardPlan& plan, size_t shards, std::vector<policy::Delivery> deliveries,
                        size_t bytes, Time now) {
  constexpr double kLeastGrowth = 1.5;
  for (const ShardPlan::Share& share : plan.shares())
    deliveries[plan.index_of(share.owner)].share +=
        std::ldexp(static_cast<double>(share.stretch.last - share.stretch.first), -64);
  if (const size_t own = plan.index_of(self_); own < deliveries.size()) {
    const double table_bytes = static_cast<double>(bytes) / deliveries[own].share;
    if (table_bytes > kLeastGrowth * table_bytes_) table_bytes_ = table_bytes;
  }
  if (const std::vector<double> lateness = policy::lateness(deliveries, shards); !lateness.empty()) {
    for (size_t i = 0; i < lateness.size(); ++i) nodes_[plan.nodes()[i]].lateness.push_back(lateness[i]);
    unjudged_time_ += std::ranges::max(deliveries, {}, &policy::Delivery::took).took;
    judge(policy::evidence_of(++unjudged_exchanges_, unjudged_time_));
  }
  for (size_t place = 0; place < shares_.size(); ++place) {
    if (!is_able(roster_->at(place))) continue;
    Node& node = nodes_.at(roster_->at(place));
    if (shares_[place] > 0) {
      node.retrial = kNever;
    } else if (node.retrial == kNever) {
      node.retrial = now + policy::time_until_retrial(node.trials++);
    } else if (now >= node.retrial) {
      node.speed = std::max(node.speed, static_cast<double>(node.threads) / 3);
    }
  }
}

void ShardOwners::judge(policy::Evidence evidence) {
  bool has_changed = false;
  for (auto& [peer, node] : nodes_) {
    const double speed = policy::judged_speed(
        node.speed, node.threads, policy::may_lead(peer == self_, nodes_.size()), node.lateness, evidence);
    if (std::exchange(node.speed, speed) == speed) continue;
    spdlog::debug("for tables, {} has the speed of {:.2f} threads", peer.address.str(), speed);
    has_changed = true;
  }
  if (!has_changed && evidence != policy::Evidence::kLong) return;
  unjudged_exchanges_ = 0;
  unjudged_time_ = {};
  for (auto& [peer, node] : nodes_) node.lateness.clear();
}

}  // namespace lazuli::sched
