// Passes one worker's messages and watches to the network, in the name of its run. One thread.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "net/transport.h"
#include "node/envelope.h"

namespace lazuli::node {

class Relay {
 public:
  Relay(net::Transport& transport, RunId run) : transport_(transport), run_(run) {}

  void send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority);
  void watch(const net::Peer& peer);
  void unwatch(const net::Peer& peer);
  // The worker has been given a message.
  void on_delivered(const net::Message& message);

  // Every node that may depend on the worker.
  [[nodiscard]] std::vector<net::Peer> contacts() const;

 private:
  net::Transport& transport_;
  RunId run_;
  std::map<net::Peer, net::Watch> contacts_;
};

}  // namespace lazuli::node
