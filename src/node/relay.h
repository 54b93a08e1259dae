// Passes one worker's messages and watches to the network, in the name of its run. A worker can so reach only
// the other workers of that run. One thread.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "net/transport.h"
#include "node/envelope.h"
#include "sched/members/members.h"
#include "sched/members/roster.h"

namespace lazuli::node {

// Whether messages on it are the workers' own.
bool is_for_workers(net::Channel channel);

class Relay {
 public:
  // The worker must wait while so much is queued for a peer that it has just sent to.
  static constexpr size_t kMostQueuedBytes = size_t{64} << 20;

  Relay(net::Transport& transport, RunId run, const sched::Roster& roster, const sched::Members& members)
      : transport_(transport), run_(run), roster_(roster), members_(members) {}

  // These two throw Error if no honest worker would ask it. To a peer that is not known for a node, the link
  // counts as broken: see take_losses().
  void send(const net::Peer& to, net::Channel channel, std::string bytes, net::Priority priority);
  void watch(const net::Peer& peer);
  void unwatch(const net::Peer& peer);
  // The node has sent something in the worker's behalf.
  void on_sent(const net::Peer& to) { receivers_.push_back(to); }
  bool is_congested();
  [[nodiscard]] net::LinkEstimate estimate(const net::Peer& peer) const { return transport_.estimate(peer); }
  // The worker has been given a message.
  void on_delivered(const net::Message& message);
  std::set<net::Peer> take_losses() { return std::exchange(losses_, {}); }

  // Every node that may depend on the worker.
  [[nodiscard]] std::vector<net::Peer> contacts() const;

 private:
  bool admit(const net::Peer& peer);

  net::Transport& transport_;
  RunId run_;
  const sched::Roster& roster_;
  const sched::Members& members_;
  std::map<net::Peer, net::Watch> contacts_;
  std::set<net::Peer> watched_strangers_;  // They may yet turn out to be nodes.
  std::set<net::Peer> losses_;
  std::vector<net::Peer> receivers_;
};

}  // namespace lazuli::node
