// Asks any node's Keeper about the files of parts, and knows whom to ask. Protocol logic, on the loop's
// thread. It belongs to no run, since the files outlive those.
//
// Every call ends: a keeper answers even if its disk hangs, and the loss of its link is an answer too.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "net/transport.h"
#include "node/blobs/vault.h"
#include "node/node.pb.h"
#include "store/node_link.h"

namespace lazuli::node {

wire::PartRequest request_about(const Vault::File& file, const Hash& hash = {});

class Partners {
 public:
  using OnReply = std::function<void(wire::PartReply)>;
  // It throws Error on a malformed request.
  using Serve = std::function<void(const net::Peer& from, wire::PartRequest, OnReply)>;

  struct Choice {
    size_t wanted = 0;                 // Copies, beside this node's.
    std::deque<net::Peer> candidates;  // The best first.
  };

  Partners(net::Transport& transport, const store::NodeLink& store, Serve serve)
      : transport_(transport), store_(store), serve_(std::move(serve)) {}

  // The node may be this one, which may answer from inside the call.
  void call(const net::Peer& node, wire::PartRequest request, OnReply done);

  // For this node's files. A node that comes or goes shifts every group of partners, and large files would
  // all be copied again, so their former keepers come first.
  [[nodiscard]] Choice choose(const std::vector<net::Peer>& former_keepers = {}) const;
  // For a file of this node as it leaves: see Note [Heirs].
  [[nodiscard]] Choice choose_heirs(std::string_view file_name) const;
  // This node and then all others, the likeliest first. One that has been started again is another peer.
  [[nodiscard]] std::deque<net::Peer> likely_keepers(std::string_view file_name,
                                                     const std::vector<net::Peer>& last_known) const;

  // Throws Error on a malformed one.
  void on_message(const net::Peer& from, wire::PartMessage message);
  void on_peer_lost(const net::Peer& peer);

 private:
  // The other members.
  [[nodiscard]] std::deque<net::Peer> in_order_of_heirs(std::string_view file_name) const;

  struct Call {
    net::Watch watch;
    OnReply done;
  };

  net::Transport& transport_;
  const store::NodeLink& store_;
  Serve serve_;
  std::map<std::pair<net::Peer, uint64_t>, Call> calls_;
  uint64_t last_call_ = 0;
};

}  // namespace lazuli::node
