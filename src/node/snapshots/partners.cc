#include "node/snapshots/partners.h"

#include <algorithm>

#include "policy/snapshots.h"
#include "store/encoding.h"

namespace lazuli::node {

wire::PartRequest request_about(const Vault::File& file, const Hash& hash) {
  wire::PartRequest request;
  request.set_job(store::bytes_of(file.job));
  request.set_name(file.name);
  request.set_hash(store::bytes_of(hash));
  return request;
}

void Partners::call(const net::Peer& node, wire::PartRequest request, OnReply done) {
  if (node == transport_.self()) return serve_(node, std::move(request), std::move(done));
  // A file's end must not overtake its pieces.
  const bool is_bulk = request.has_append() || request.has_finish() || request.has_give_up();
  wire::PartMessage message;
  message.set_call(++last_call_);
  *message.mutable_request() = std::move(request);
  calls_[{node, last_call_}] = {net::Watch(transport_, node), std::move(done)};
  transport_.send(node, net::Channel::kParts, message.SerializeAsString(),
                  is_bulk ? net::Priority::kBulk : net::Priority::kUrgent);
}

void Partners::on_message(const net::Peer& from, wire::PartMessage message) {
  if (message.has_reply()) {
    if (const auto open = calls_.extract({from, message.call()}))
      open.mapped().done(std::move(*message.mutable_reply()));
    return;
  }
  serve_(from, std::move(*message.mutable_request()),
         [this, from, call = message.call()](wire::PartReply reply) {
           const net::Priority priority =
               reply.pieces().empty() ? net::Priority::kUrgent : net::Priority::kBulk;
           wire::PartMessage answer;
           answer.set_call(call);
           *answer.mutable_reply() = std::move(reply);
           transport_.send(from, net::Channel::kParts, answer.SerializeAsString(), priority);
         });
}

void Partners::on_peer_lost(const net::Peer& peer) {
  std::vector<OnReply> lost;
  for (auto open = calls_.lower_bound({peer, 0}); open != calls_.end() && open->first.first == peer;
       open = calls_.erase(open))
    lost.push_back(std::move(open->second.done));
  wire::PartReply reply;
  reply.set_obstacle(peer.address.str() + " cannot be reached");
  reply.set_is_unreachable(true);
  for (const OnReply& done : lost) done(reply);
}

Partners::Choice Partners::choose() const {
  const net::Peer self = transport_.self();
  std::vector<net::Peer> nodes = store_.members();
  // One that is draining is no member.
  if (!std::ranges::binary_search(nodes, self)) nodes.insert(std::ranges::lower_bound(nodes, self), self);
  std::vector<uint32_t> machines;
  for (const net::Peer& node : nodes) machines.push_back(node.address.ip);
  const policy::Partnership plan =
      policy::choose_partners(machines, std::ranges::find(nodes, self) - nodes.begin());
  Choice choice{plan.wanted};
  for (const size_t node : plan.candidates) choice.candidates.push_back(nodes[node]);
  return choice;
}

std::deque<net::Peer> Partners::likely_keepers(const std::vector<net::Peer>& last_known) const {
  std::deque nodes(store_.members().begin(), store_.members().end());
  std::erase(nodes, transport_.self());
  std::ranges::stable_sort(nodes, std::greater{}, [&](const net::Peer& node) {
    const auto machine_of = [](const net::Peer& peer) { return peer.address.ip; };
    return std::pair(std::ranges::count(last_known, node.address, &net::Peer::address),
                     std::ranges::count(last_known, node.address.ip, machine_of));
  });
  nodes.push_front(transport_.self());
  return nodes;
}

}  // namespace lazuli::node
