#include "node/blobs/partners.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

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

Partners::Choice Partners::choose(const std::vector<net::Peer>& former_keepers) const {
  const net::Peer self = transport_.self();
  std::vector<net::Peer> nodes = store_.members();
  // One that is draining is no member.
  if (!std::ranges::binary_search(nodes, self)) nodes.insert(std::ranges::lower_bound(nodes, self), self);
  std::vector<uint32_t> machines;
  for (const net::Peer& node : nodes) machines.push_back(node.address.ip);
  const policy::Partnership plan =
      policy::choose_partners(machines, std::ranges::find(nodes, self) - nodes.begin());
  Choice choice{plan.wanted};
  const bool is_one_machine = machines.front() == machines.back();
  const auto machine_of = [&](const net::Peer& node) {
    return std::pair(node.address.ip, is_one_machine ? node.address.port : 0);
  };
  std::set taken{machine_of(self)};
  const auto add = [&](const net::Peer& node) {
    if (taken.insert(machine_of(node)).second) choice.candidates.push_back(node);
  };
  for (const net::Peer& former : former_keepers) {
    if (const auto node = std::ranges::find(nodes, former.address, &net::Peer::address); node != nodes.end())
      add(*node);
  }
  for (const size_t node : plan.candidates) add(nodes[node]);
  return choice;
}

std::deque<net::Peer> Partners::in_order_of_heirs(std::string_view file_name) const {
  const auto lot_of = [&](uint32_t number) {
    return Hash::of(fmt::format("{} {}", file_name, number)).prefix();
  };
  std::map<std::tuple<uint64_t, uint64_t, net::Peer>, net::Peer> ranked;
  for (const net::Peer& node : store_.members()) {
    if (node != transport_.self()) ranked[{lot_of(node.address.ip), lot_of(node.address.port), node}] = node;
  }
  const auto nodes = std::views::values(ranked);
  return {nodes.begin(), nodes.end()};
}

// As with partners, every node of a lone machine counts as one.
Partners::Choice Partners::choose_heirs(std::string_view file_name) const {
  constexpr size_t kSpareCandidates = 3;
  Choice choice{choose().wanted + 1, in_order_of_heirs(file_name)};
  const auto is_elsewhere = [&](const net::Peer& node) {
    return node.address.ip != transport_.self().address.ip;
  };
  if (std::ranges::any_of(choice.candidates, is_elsewhere)) {
    std::set<uint32_t> machines{transport_.self().address.ip};
    std::erase_if(choice.candidates,
                  [&](const net::Peer& node) { return !machines.insert(node.address.ip).second; });
  }
  choice.candidates.resize(std::min(choice.candidates.size(), choice.wanted + kSpareCandidates));
  return choice;
}

std::deque<net::Peer> Partners::likely_keepers(std::string_view file_name,
                                               const std::vector<net::Peer>& last_known) const {
  std::deque<net::Peer> nodes = in_order_of_heirs(file_name);
  std::ranges::stable_sort(nodes, std::greater{}, [&](const net::Peer& node) {
    const auto machine_of = [](const net::Peer& peer) { return peer.address.ip; };
    return std::pair(std::ranges::count(last_known, node.address, &net::Peer::address),
                     std::ranges::count(last_known, node.address.ip, machine_of));
  });
  nodes.push_front(transport_.self());
  return nodes;
}

}  // namespace lazuli::node
