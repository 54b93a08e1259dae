// A node's copy of the list of nodes, which one replica keeps up to date: see services/roster.h. One thread.
//
//                        the whole list comes
//     joining a replica ----------------------> joined, and told of changes
//        ^       | lost, or no list                | lost
//        +-------+---------------------------------+   (the next replica)
#pragma once

#include <functional>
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
  void on_changes(const net::Peer& from, const MemberChanges& changes);
  void on_peer_lost(const net::Peer& peer);
  void leave();

 private:
  Task<> stay_joined();
  Task<> keep_measuring();

  Rpc& rpc_;
  const std::vector<net::Address> replicas_;
  const std::function<NodeState()> measure_;
  const Changed changed_;
  std::vector<net::Peer> members_;
  NodeState state_;
  net::Peer replica_;
  Future<bool> lost_;
  bool joined_ = false;
  bool leaving_ = false;
};

}  // namespace lazuli::store
