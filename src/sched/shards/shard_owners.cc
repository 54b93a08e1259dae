#include "sched/shards/shard_owners.h"

#include <algorithm>

#include "policy/owners.h"

namespace lazuli::sched {
namespace {

// A node that answers later takes its shards from the others, which costs what they hold by then.
constexpr Duration kPatience = 200ms;
constexpr Duration kLongestGap = 10s;

}  // namespace

void ShardOwners::on_peer_lost(const net::Peer& peer, Time now) {
  const auto node = nodes_.find(peer);
  if (node == nodes_.end()) return;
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
  return peer == self_ || (node != nodes_.end() && node->second.is_present);
}

std::vector<net::Peer> ShardOwners::assign(size_t shards) const {
  std::vector<net::Peer> peers(shards, self_);
  if (!roster_) return peers;
  std::vector<bool> are_able;
  for (size_t place = 0; place < roster_->size(); ++place) {
    const net::Peer& peer = roster_->at(place);
    are_able.push_back(is_able(peer) &&
                       (peer == self_ || (roster_->is_present(place) && roster_->takes_work(place))));
  }
  if (std::ranges::count(are_able, true) == 0) return peers;
  const size_t founders = std::clamp<size_t>(roster_->members().all().size(), 1, roster_->size());
  std::ranges::transform(policy::owners(shards, founders, are_able), peers.begin(),
                         [&](size_t place) { return roster_->at(place); });
  return peers;
}

}  // namespace lazuli::sched
