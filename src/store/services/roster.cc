#include "store/services/roster.h"

#include <algorithm>
#include <set>

namespace lazuli::store {
namespace {

constexpr Duration kRepeatInterval = 1s;
// Short enough that the other peer can pass on its nodes within the grace.
constexpr Duration kLongestSilence = 1500ms;
// A silent replica's nodes stay listed for this long, while they join another.
constexpr Duration kGrace = 3s;
constexpr Duration kGatherForEachNode = 200us;

std::string packed_difference(const Roster::Nodes& nodes, const Roster::Nodes& except) {
  ByteWriter out;
  for (const auto& [node, state] : nodes) {
    if (!except.contains(node)) node.write(out);
  }
  return out.take();
}

}  // namespace

Roster::Roster(Rpc& rpc, const Peers& peers) : rpc_(rpc), peers_(peers) { rpc_.executor().spawn(repeat()); }

void Roster::join(const net::Peer& node, const NodeState& state) {
  own_[node] = {state, net::Watch(rpc_.transport(), node)};
  own_changed_ = true;
  publish_soon();
}

void Roster::update(const net::Peer& node, const NodeState& state) {
  const auto found = own_.find(node);
  if (found == own_.end()) return;
  found->second.state = state;
  if (all_.contains(node)) all_.at(node) = state;
}

void Roster::remove(const net::Peer& node) {
  if (const std::optional<size_t> replica = peers_.index_of(node.address))
    reported_.at(*replica).is_lost = true;
  if (is_alone() != was_alone_) publish_soon();
  if (own_.erase(node) == 0) return;
  own_changed_ = true;
  publish_soon();
}

void Roster::on_members(const net::Peer& replica, Members members) {
  const std::optional<size_t> index = peers_.index_of(replica.address);
  if (!index) return;
  usual_.hear(members, rpc_.executor().now());
  members.clear_past();
  Reported& reported = reported_.at(*index);
  reported.heard = rpc_.executor().now();
  if (std::exchange(reported.is_lost, false) || is_alone() != was_alone_) publish_soon();
  if (reported.members.SerializeAsString() == members.SerializeAsString()) return;
  for (const Member& member : members.members()) net::Peer::from_bytes(member.peer());
  const bool begins_to_lack = members.lacks_third() && !reported.members.lacks_third();
  reported.members = std::move(members);
  if (begins_to_lack) tell_peers();
  publish_soon();
}

void Roster::tell_peers() {
  Members members;
  for (const auto& [node, own] : own_) {
    Member& member = *members.add_members();
    member.set_peer(node.bytes());
    *member.mutable_state() = own.state;
  }
  usual_.tell(members, rpc_.executor().now());
  const auto [first, second] = peers_.others();
  for (const auto& [peer, third] : {std::pair(first, second), std::pair(second, first)}) {
    Request request;
    Members& told = *request.mutable_members() = members;
    told.set_lacks_third(!hears(third));
    if (reported_.at(peer).members.lacks_third() && hears(peer) && hears(third)) {
      for (const Member& member : reported_.at(third).members.members())
        (*told.add_members() = member).set_is_passed_on(true);
    }
    rpc_.notify(peers_.peer(peer), request);
  }
}

bool Roster::hears(size_t replica) const {
  return rpc_.executor().now() - reported_.at(replica).heard < kLongestSilence;
}

bool Roster::is_alone() const {
  return std::ranges::none_of(peers_.others(), [this](size_t peer) { return peers_.up(peer); });
}

// A node that only a lost or unheard replica lists may have started again, and joined another. It must not
// count twice.
Capacity Roster::measure() const {
  std::set<net::Peer> sure;
  for (const auto& [node, own] : own_) sure.insert(node);
  for (const Reported& reported : reported_) {
    for (const Member& member : reported.members.members()) {
      if (!reported.is_lost && !member.is_passed_on()) sure.insert(net::Peer::from_bytes(member.peer()));
    }
  }
  std::set<std::string_view> sure_names;
  for (const net::Peer& node : sure) sure_names.insert(all_.at(node).name());
  Capacity capacity;
  for (const auto& [node, state] : all_) {
    if (sure.contains(node) || !sure_names.contains(state.name())) capacity.set_nodes(capacity.nodes() + 1);
    capacity.set_node_bytes(std::max(capacity.node_bytes(), state.memory_bytes()));
  }
  return capacity;
}

Task<> Roster::repeat() {
  for (Reported& reported : reported_) reported.heard = rpc_.executor().now();
  while (true) {
    co_await rpc_.executor().sleep(kRepeatInterval);
    tell_peers();
    for (Reported& reported : reported_) {
      if (reported.members.members().empty() || rpc_.executor().now() - reported.heard < kGrace) continue;
      reported.members.Clear();
      publish_soon();
    }
  }
}

void Roster::publish_soon() {
  if (std::exchange(publishing_, true)) return;
  rpc_.executor().after(kGatherForEachNode * static_cast<int>(all_.size()), [this] { publish(); });
}

void Roster::publish() {
  publishing_ = false;
  if (std::exchange(own_changed_, false)) tell_peers();

  Nodes all;
  for (const auto& [node, own] : own_) all.emplace(node, own.state);
  for (const Reported& reported : reported_) {
    for (const Member& member : reported.members.members()) {
      all.emplace(net::Peer::from_bytes(member.peer()), member.state());
    }
  }
  Request whole;
  whole.mutable_member_changes()->set_whole(true);
  whole.mutable_member_changes()->set_joined(packed_difference(all, {}));
  Request changes;
  changes.mutable_member_changes()->set_joined(packed_difference(all, all_));
  changes.mutable_member_changes()->set_left(packed_difference(all_, all));
  const bool changed =
      std::exchange(was_alone_, is_alone()) != is_alone() || changes.member_changes().ByteSizeLong() > 0;
  whole.mutable_member_changes()->set_is_alone(was_alone_);
  changes.mutable_member_changes()->set_is_alone(was_alone_);
  all_ = std::move(all);
  usual_.note(std::exchange(capacity_, measure()), rpc_.executor().now());

  for (auto& [node, own] : own_) {
    if (!std::exchange(own.has_list, true)) {
      rpc_.notify(node, whole);
    } else if (changed) {
      rpc_.notify(node, changes);
    }
  }
}

}  // namespace lazuli::store
