#include "store/membership.h"

#include <algorithm>
#include <iterator>

namespace lazuli::store {
namespace {

constexpr Duration kJoinTimeout = 10s;
constexpr Duration kMeasureInterval = 1s;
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
      lost_(rpc.executor()) {
  rpc_.executor().spawn(keep_measuring());
  rpc_.executor().spawn(stay_joined());
}

Task<> Membership::keep_measuring() {
  state_ = measure_();
  while (!leaving_) {
    co_await rpc_.executor().sleep(kMeasureInterval);
    const NodeState before = std::exchange(state_, measure_());
    if (before.SerializeAsString() == state_.SerializeAsString()) continue;
    Request request;
    *request.mutable_node_state() = state_;
    rpc_.notify(replica_, request);
  }
}

Task<> Membership::stay_joined() {
  Executor& executor = rpc_.executor();
  Request request;
  const size_t first = rpc_.transport().self().incarnation % replicas_.size();
  Duration backoff = kMinBackoff;
  for (size_t tries = 1; !leaving_; ++tries) {
    replica_ = net::Peer::any_at(replicas_[(first + tries) % replicas_.size()]);
    lost_ = Future<bool>(executor);
    joined_ = false;
    *request.mutable_join() = state_;
    {
      const net::Watch watch(rpc_.transport(), replica_);
      if (!failed(co_await rpc_.call(replica_, request, kJoinTimeout))) co_await lost_;
    }
    if (joined_) {
      backoff = kMinBackoff;
    } else if (tries % replicas_.size() == 0) {
      co_await executor.sleep(backoff);
      backoff = std::min(2 * backoff, kMaxBackoff);
    }
  }
}

void Membership::on_changes(const net::Peer& from, const MemberChanges& changes) {
  if (from.address != replica_.address || !(joined_ || changes.whole())) return;
  joined_ = true;
  Nodes members;
  std::ranges::set_union(changes.whole() ? Nodes() : without(members_, unpack(changes.left())),
                         unpack(changes.joined()), std::back_inserter(members));
  const Nodes joined = without(members, members_);
  const Nodes left = without(members_, members);
  members_ = std::move(members);
  if (!joined.empty() || !left.empty()) changed_(joined, left);
}

void Membership::on_peer_lost(const net::Peer& peer) {
  if (peer == replica_) lost_.set(true);
}

void Membership::leave() {
  leaving_ = true;
  Request request;
  request.mutable_leave();
  for (const net::Address& replica : replicas_) rpc_.notify(net::Peer::any_at(replica), request);
}

}  // namespace lazuli::store
