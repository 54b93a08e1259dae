#include "node/relay.h"

#include <utility>

namespace lazuli::node {

void Relay::send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority) {
  contacts_.try_emplace(to);
  send_in_run(transport_, to, channel, run_, std::move(bytes), priority);
}

void Relay::watch(const net::Peer& peer) { contacts_[peer] = net::Watch(transport_, peer); }

void Relay::unwatch(const net::Peer& peer) { contacts_[peer] = {}; }

void Relay::on_delivered(const net::Message& message) {
  if (message.channel == net::Channel::kGraph) contacts_.try_emplace(message.from);
}

std::vector<net::Peer> Relay::contacts() const {
  std::vector<net::Peer> peers;
  for (const auto& [peer, watch] : contacts_) peers.push_back(peer);
  return peers;
}

}  // namespace lazuli::node
