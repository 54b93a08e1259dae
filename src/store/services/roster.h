// Which nodes are in the cluster. One thread.
//
// Each node joins one replica, and the two watch each other. Replicas tell each other their own nodes, and
// each tells its own nodes how the union has changed. So an idle node costs one connection and no messages
// but heartbeats, and a busy one a message a second with its load. Changes are gathered for longer in a
// larger cluster.
//
// A replica that does not hear one peer says so to the other, which then adds that peer's nodes to its own
// list. Only one that hears both does that, and it asks for nothing itself, so no list goes round in a
// circle.
//
// A replica that reaches neither peer tells its nodes so, and they look for another: see membership.h.
//
// Each replica connects once to the nodes of the next, to learn whether their addresses lead to them.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>

#include "store/records/ledger.h"
#include "store/records/peers.h"
#include "store/rpc/rpc.h"
#include "store/services/usual_capacity.h"
#include "store/weights.h"

namespace lazuli::store {

class Roster {
 public:
  using Nodes = std::map<net::Peer, NodeState>;

  Roster(Rpc& rpc, const Peers& peers, Ledger& ledger);

  [[nodiscard]] const Nodes& nodes() const { return all_; }
  [[nodiscard]] Capacity capacity() const { return capacity_; }
  [[nodiscard]] Capacity usual_capacity() const { return usual_.at(rpc_.executor().now(), capacity_); }
  [[nodiscard]] bool is_unreachable(const net::Peer& node) const;

  void join(const net::Peer& node, const NodeState& state);
  void update(const net::Peer& node, const NodeState& state);
  // It was lost, or asked to leave. It may be a replica.
  void remove(const net::Peer& node);
  void on_members(const net::Peer& replica, Members members);
  void tell_peers();
  // Its nodes get them with every list.
  void set_weights(Weights weights);
  [[nodiscard]] const Weights& weights() const { return weights_; }

 private:
  struct Own {
    NodeState state;
    net::Watch watch;
    bool has_list = false;
  };
  struct Reported {
    Members members;
    Time heard;
    std::set<std::string> unreachable;
  };

  [[nodiscard]] bool is_alone() const;
  [[nodiscard]] bool hears(size_t replica) const;
  [[nodiscard]] Capacity measure() const;
  Task<> repeat();
  Task<> probe(net::Peer node);
  void keep_in_note();
  void publish_soon();
  void publish();

  Rpc& rpc_;
  const Peers& peers_;
  Ledger& ledger_;
  std::map<net::Peer, Own> own_;
  std::array<Reported, kReplicas> reported_;
  Nodes all_;                            // As last published.
  bool was_alone_ = true;                // Likewise.
  Capacity capacity_;                    // Likewise.
  std::map<net::Peer, Time> listed_at_;  // Of all_.
  std::set<net::Peer> probed_;
  std::set<net::Peer> unreachable_;
  UsualCapacity usual_;
  Weights weights_;
  bool have_weights_changed_ = false;
  bool own_changed_ = false;
  bool publishing_ = false;
};

}  // namespace lazuli::store
