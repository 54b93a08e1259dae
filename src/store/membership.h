// A node's copy of the list of nodes, which one replica keeps up to date: see services/roster.h. One thread.
//
//                        the whole list comes
//     joining a replica ----------------------> joined, and told of changes
//        ^       | lost, or no list                | lost
//        +-------+---------------------------------+   (the next replica)
//
// A replica that reaches neither peer cannot start jobs, and its peers drop its nodes. So a node leaves it
// for any other that serves. While none does, the node stays.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "store/rpc/rpc.h"

namespace lazuli::store {

class Membership {
 public:
  using Changed = std::function<void(std::span<const net::Peer> joined, std::span<const net::Peer> left)>;

  // `measure` is called once a second.
  Membership(Rpc& rpc, std::vector<net::Address> replicas, std::function<NodeState()> measure,
             Changed changed);

  [[nodiscard]] const std::vector<net::Peer>& members() const { return members_; }
  // Whether the list comes from a replica that is in touch with this node and with a peer.
  [[nodiscard]] bool is_current() const { return state_ == State::kJoined; }
  // Returns whether they are from the replica that it heeds.
  bool on_changes(const net::Peer& from, const MemberChanges& changes);
  void on_peer_lost(const net::Peer& peer);
  void leave();

 private:
  enum class State : uint8_t { kJoining, kJoined, kJoinedToLoneReplica, kLost };

  Task<> stay_joined();
  // Returns the replica to try next.
  Task<size_t> stay_with(size_t replica);
  Task<bool> serves(size_t replica);
  void send_leave(const net::Peer& replica);
  Task<> keep_measuring();

  Rpc& rpc_;
  const std::vector<net::Address> replicas_;
  const std::function<NodeState()> measure_;
  const Changed changed_;
  std::vector<net::Peer> members_;
  NodeState measured_;
  net::Peer replica_;
  std::set<net::Peer> asked_;  // They may list this node, even if the join seemed to fail.
  State state_ = State::kJoining;
  Future<bool> news_;      // Of a change of the state. It says whether to look for another replica now.
  bool has_list_ = false;  // From replica_.
  bool leaving_ = false;
};

}  // namespace lazuli::store
