#include "store/membership.h"

#include <algorithm>
#include <iterator>

namespace lazuli::store {
namespace {

constexpr Duration kJoinTimeout = 10s;
constexpr Duration kMeasureInterval = 1s;
constexpr Duration kLookInterval = 1s;
constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 500ms;

using Nodes = std::vector<net::Peer>;

Nodes unpack(std::string_view packed) {
  Nodes nodes;
  for (ByteReader in(packed); !in.done();) nodes.push_back(net::Peer::read(in));
  return nodes;
}

Nodes without(const Nodes& nodes, const Nodes& except) {
  Nodes rest;
  std::ranges::set_difference(nodes, except, std::back_inserter(rest));
  return rest;
}

}  // namespace

Membership::Membership(Rpc& rpc, std::vector<net::Address> replicas, std::function<NodeState()> measure,
                       Changed changed)
    : rpc_(rpc),
      replicas_(std::move(replicas)),
      measure_(std::move(measure)),
      changed_(std::move(changed)),
      news_(rpc.executor()) {
  rpc_.executor().spawn(keep_measuring());
  rpc_.executor().spawn(stay_joined());
}

Task<> Membership::keep_measuring() {
  measured_ = measure_();
  while (!leaving_) {
    co_await rpc_.executor().sleep(kMeasureInterval);
    const NodeState before = std::exchange(measured_, measure_());
    if (before.SerializeAsString() == measured_.SerializeAsString()) continue;
    Request request;
    *request.mutable_node_state() = measured_;
    rpc_.notify(replica_, request);
  }
}

Task<> Membership::stay_joined() {
  Executor& executor = rpc_.executor();
  Request request;
  size_t replica = (rpc_.transport().self().incarnation.low + 1) % replicas_.size();
  Duration backoff = kMinBackoff;
  for (size_t tries = 1; !leaving_; ++tries) {
    replica_ = net::Peer::any_at(replicas_[replica]);
    asked_.insert(replica_);
    state_ = State::kJoining;
    has_list_ = false;
    *request.mutable_join() = measured_;
    {
      const net::Watch watch(rpc_.transport(), replica_);
      if (failed(co_await rpc_.call(replica_, request, kJoinTimeout))) state_ = State::kLost;
      replica = co_await stay_with(replica);
    }
    if (has_list_) {
      backoff = kMinBackoff;
    } else if (tries % replicas_.size() == 0) {
      co_await executor.sleep(backoff);
      backoff = std::min(2 * backoff, kMaxBackoff);
    }
  }
}

Task<size_t> Membership::stay_with(size_t replica) {
  const auto after = [&](size_t steps) { return (replica + steps) % replicas_.size(); };
  while (state_ != State::kLost) {
    news_ = Future<bool>(rpc_.executor());
    if (state_ == State::kJoinedToLoneReplica) news_.set_after(kLookInterval, true);
    if (!co_await news_) continue;
    for (size_t steps = 1; steps < replicas_.size() && state_ == State::kJoinedToLoneReplica; ++steps) {
      if (co_await serves(after(steps)) && state_ != State::kJoined) co_return after(steps);
    }
  }
  co_return after(1);
}

Task<bool> Membership::serves(size_t replica) {
  Request ping;
  ping.mutable_ping();
  co_return !failed(co_await rpc_.call(net::Peer::any_at(replicas_[replica]), ping, kLookInterval));
}

bool Membership::on_changes(const net::Peer& from, const MemberChanges& changes) {
  if (from.address != replica_.address || state_ == State::kLost || !(has_list_ || changes.whole()))
    return false;
  // Only now, so that this node is never on no list.
  for (const net::Peer& other : std::exchange(asked_, {replica_})) {
    if (other != replica_) send_leave(other);
  }
  const State state = changes.is_alone() ? State::kJoinedToLoneReplica : State::kJoined;
  // One that has just joined a lone replica does not move on at once, since all three may be alone.
  const bool is_first = !std::exchange(has_list_, true);
  if (std::exchange(state_, state) != state) news_.set(!is_first);
  Nodes members;
  std::ranges::set_union(changes.whole() ? Nodes() : without(members_, unpack(changes.left())),
                         unpack(changes.joined()), std::back_inserter(members));
  const Nodes joined = without(members, members_);
  const Nodes left = without(members_, members);
  members_ = std::move(members);
  if (!joined.empty() || !left.empty()) changed_(joined, left);
  return true;
}

void Membership::on_peer_lost(const net::Peer& peer) {
  if (peer != replica_) return;
  state_ = State::kLost;
  news_.set(false);
}

void Membership::send_leave(const net::Peer& replica) {
  Request request;
  request.mutable_leave();
  rpc_.notify(replica, request);
}

void Membership::leave() {
  leaving_ = true;
  for (const net::Address& replica : replicas_) send_leave(net::Peer::any_at(replica));
}

}  // namespace lazuli::store
