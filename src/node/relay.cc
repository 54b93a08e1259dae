#include "node/relay.h"

#include <algorithm>
#include <utility>

namespace lazuli::node {

namespace {

constexpr size_t kMostStrangers = size_t{1} << 16;

}  // namespace

bool is_for_workers(net::Channel channel) {
  return channel == net::Channel::kGraph || channel == net::Channel::kSched ||
         channel == net::Channel::kHints;
}

bool Relay::admit(const net::Peer& peer) {
  if (contacts_.contains(peer) || roster_.place_of(peer) ||
      std::ranges::binary_search(members_.all(), peer)) {
    net::Watch& watch = contacts_[peer];
    if (watched_strangers_.erase(peer) > 0) watch = net::Watch(transport_, peer);
    return true;
  }
  losses_.insert(peer);
  return false;
}

void Relay::send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) {
  if (!is_for_workers(channel)) throw Error("it sent on channel {}", static_cast<int>(channel));
  if (!admit(to)) return;
  send_in_run(transport_, to, channel, run_, std::move(bytes), priority);
  on_sent(to);
}

void Relay::watch(const net::Peer& peer) {
  watched_strangers_.insert(peer);
  admit(peer);
  if (watched_strangers_.size() > kMostStrangers) throw Error("it watched too many strangers");
}

void Relay::unwatch(const net::Peer& peer) {
  watched_strangers_.erase(peer);
  if (const auto found = contacts_.find(peer); found != contacts_.end()) found->second = {};
}

bool Relay::is_congested() {
  std::erase_if(receivers_,
                [&](const net::Peer& peer) { return transport_.queued_bytes(peer) < kMostQueuedBytes; });
  return !receivers_.empty();
}

void Relay::on_delivered(const net::Message& message) {
  contacts_.try_emplace(message.from);
  if (!watched_strangers_.empty()) admit(message.from);
}

std::vector<net::Peer> Relay::contacts() const {
  std::vector<net::Peer> peers;
  for (const auto& [peer, watch] : contacts_) peers.push_back(peer);
  return peers;
}

}  // namespace lazuli::node
