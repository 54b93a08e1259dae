#include "store/services/roster.h"

#include <algorithm>

#include "net/dial_back.h"

namespace lazuli::store {
namespace {

constexpr Duration kRepeatInterval = 1s;
// Short enough that the other peer can pass on its nodes within the grace.
constexpr Duration kLongestSilence = 1500ms;
// A silent replica's nodes stay listed for this long, while they join another.
constexpr Duration kGrace = 3s;
// For which a dead node can stay listed, with room to spare.
constexpr Duration kLongestOverlap = 10s;
constexpr Duration kProbeInterval = 2s;
constexpr Duration kNotedAbsence = 20s;  // The note has it in steps of this.
constexpr Duration kGatherForEachNode = 200us;

std::string packed_difference(const Roster::Nodes& nodes, const Roster::Nodes& except) {
  ByteWriter out;
  for (const auto& [node, state] : nodes) {
    if (!except.contains(node)) node.write(out);
  }
  return out.take();
}

}  // namespace

Roster::Roster(Rpc& rpc, const Peers& peers, Ledger& ledger) : rpc_(rpc), peers_(peers), ledger_(ledger) {
  rpc_.executor().spawn(repeat());
}

void Roster::keep_in_note() {
  const Capacity usual = usual_capacity();
  const uint64_t ms_ago =
      usual_.absence(rpc_.executor().now(), capacity_) / kNotedAbsence * kNotedAbsence / 1ms;
  DiskNote note = ledger_.note();
  if (ms_ago == note.usual_ms_ago() && usual.SerializeAsString() == note.usual().SerializeAsString()) return;
  if (ledger_.state() != Ledger::State::kSound || ledger_.room() == Room::kLast) return;
  *note.mutable_usual() = usual;
  note.set_usual_ms_ago(ms_ago);
  ledger_.set_note(std::move(note));
}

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
  reported.unreachable = {members.unreachable().begin(), members.unreachable().end()};
  members.clear_unreachable();
  if (is_alone() != was_alone_) publish_soon();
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
  for (const net::Peer& node : unreachable_) members.add_unreachable(node.bytes());
  usual_.tell(members, rpc_.executor().now());
  const auto [first, second] = peers_.others();
  for (const auto& [peer, third] : {std::pair(first, second), std::pair(second, first)}) {
    Request request;
    Members& told = *request.mutable_members() = members;
    told.set_lacks_third(!hears(third));
    if (reported_.at(peer).members.lacks_third() && hears(peer) && hears(third)) {
      told.mutable_members()->MergeFrom(reported_.at(third).members.members());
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

// A node that has started again is listed twice for a while, and must not count twice. But nodes may share a
// name. So a name counts once, or else for each of its nodes that has outlasted any such overlap.
Capacity Roster::measure() const {
  std::map<std::string_view, uint64_t> lasting;
  Capacity capacity;
  for (const auto& [node, state] : all_) {
    lasting[state.name()] += rpc_.executor().now() - listed_at_.at(node) >= kLongestOverlap ? 1 : 0;
    capacity.set_node_bytes(std::max(capacity.node_bytes(), state.memory_bytes()));
  }
  for (const auto& [name, count] : lasting)
    capacity.set_nodes(capacity.nodes() + std::max<uint64_t>(count, 1));
  return capacity;
}

// A process has one link to each address, so neither of two nodes that share one can be reached by all. A
// node's own earlier life does not count.
bool Roster::is_unreachable(const net::Peer& node) const {
  for (auto other = all_.lower_bound(net::Peer::any_at(node.address));
       other != all_.end() && other->first.address == node.address; ++other) {
    if (other->second.name() != all_.at(node).name()) return true;
  }
  return unreachable_.contains(node) || std::ranges::any_of(reported_, [&](const Reported& peer) {
           return peer.unreachable.contains(node.bytes());
         });
}

// A node that has died is not listed for long enough to fail twice. The watch keeps a connection that has
// been made from being closed as idle before it is seen.
Task<> Roster::probe(net::Peer node) {
  auto* const dialler = dynamic_cast<net::DialsBack*>(&rpc_.transport());
  const net::Watch watch(rpc_.transport(), node);
  for (int failures = 0; all_.contains(node) && !rpc_.transport().has_dialled(node); ++failures) {
    if (failures > 1) unreachable_.insert(node);
    if (dialler != nullptr) dialler->dial_back(node);
    co_await rpc_.executor().sleep(kProbeInterval);
  }
  unreachable_.erase(node);
}

Task<> Roster::repeat() {
  for (Reported& reported : reported_) reported.heard = rpc_.executor().now();
  usual_.note(ledger_.note().usual(),
              rpc_.executor().now() - std::chrono::milliseconds(ledger_.note().usual_ms_ago()));
  while (true) {
    co_await rpc_.executor().sleep(kRepeatInterval);
    capacity_ = measure();  // With time alone it only grows.
    keep_in_note();
    tell_peers();
    std::erase_if(probed_, [this](const net::Peer& node) { return !all_.contains(node); });
    for (const Member& member : reported_.at((peers_.self() + 1) % kReplicas).members.members()) {
      const net::Peer node = net::Peer::from_bytes(member.peer());
      if (probed_.insert(node).second && !rpc_.transport().has_dialled(node))
        rpc_.executor().spawn(probe(node));
    }
    for (Reported& reported : reported_) {
      if (reported.members.members().empty() || rpc_.executor().now() - reported.heard < kGrace) continue;
      reported.members.Clear();
      publish_soon();
    }
  }
}

void Roster::set_weights(Weights weights) {
  if (weights == weights_) return;
  weights_ = std::move(weights);
  have_weights_changed_ = true;
  publish_soon();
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
  const bool has_new_weights = std::exchange(have_weights_changed_, false);
  for (Request* request : {&whole, &changes}) {
    request->mutable_member_changes()->set_is_alone(was_alone_);
    request->mutable_member_changes()->mutable_weights()->insert(weights_.begin(), weights_.end());
  }
  all_ = std::move(all);
  std::erase_if(listed_at_, [this](const auto& entry) { return !all_.contains(entry.first); });
  for (const auto& [node, state] : all_) listed_at_.try_emplace(node, rpc_.executor().now());
  usual_.note(std::exchange(capacity_, measure()), rpc_.executor().now());
  keep_in_note();

  for (auto& [node, own] : own_) {
    if (!std::exchange(own.has_list, true)) {
      rpc_.notify(node, whole);
    } else if (changed || has_new_weights) {
      rpc_.notify(node, changes);
    }
  }
}

}  // namespace lazuli::store
