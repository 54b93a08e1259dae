// What every node does for one run's snapshots: it has its worker cut when the root says so, and gathers the
// parts of the nodes below it. Its Loading restores one. Protocol logic, on the loop's thread.
//
// The root's pulses name an epoch. Each node answers its parent once, when it has its own part and the
// answers of those that were its children then. If one of them is lost meanwhile, or goes back to another
// parent, that snapshot has failed. The first epoch has no cut: it is that of loading.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "node/context.h"
#include "node/job_tree.h"
#include "node/snapshots/loading.h"
#include "node/snapshots/part_shelf.h"

namespace lazuli::node {

class Gathering {
 public:
  using Order = Loading::Order;

  Gathering(const Context& context, RunId run, const wire::Spec& spec, JobTree& tree, Order order)
      : context_(context), run_(run), spec_(spec), tree_(tree), order_(std::move(order)) {}

  Loading& loading() { return loading_; }

  // These two throw Error on a malformed one.
  void on_message(const net::Peer& from, wire::SnapshotMessage message);
  void on_notice(snapshot::wire::Notice& notice);
  void on_peer_lost(const net::Peer& peer);
  void step(Time now);

  // Tells the root that a node is gone, if it was this one's child. Call it before the tree forgets that
  // node.
  void tell_if_child(const net::Peer& peer, bool has_left);
  // Asks the root for a snapshot, since this node is about to leave.
  void give_notice(double stake_seconds);
  [[nodiscard]] bool awaits_leave() const { return last_wanted_ > tree_.cut().settled_epoch(); }
  [[nodiscard]] bool is_host() const { return loading_.is_host(); }

  // The rest are for the root.
  void ask_for_cut() { last_wanted_ = epoch_ + 1; }
  std::vector<wire::Departure> take_departures() { return std::exchange(departures_, {}); }
  [[nodiscard]] bool is_cut_wanted() const { return last_wanted_ > epoch_; }
  // The whole tree's answer. It gives each once.
  std::optional<wire::Gathered> take_answer();
  void order_census(Time now);
  [[nodiscard]] const snapshot::wire::Summary& own_summary() const { return shelf_.summary(); }

 private:
  [[nodiscard]] bool has_turn_to_sweep(uint32_t epoch) const;
  void tell_root(wire::Departure departure);
  void order_worker(Time now);
  void forget_former_children();
  void follow_cut();
  void add(wire::Gathered more);
  [[nodiscard]] size_t inline_bytes() const;
  void send(const net::Peer& to, wire::SnapshotMessage message);

  const Context& context_;
  RunId run_;
  const wire::Spec& spec_;
  JobTree& tree_;
  Order order_;
  PartShelf shelf_{context_, run_, spec_, tree_.cut()};
  Loading loading_{context_, spec_, tree_, order_, std::bind_front(&Gathering::send, this)};
  bool has_joined_ = false;
  wire::Ties ties_;  // Of the part that is on the shelf.

  // The epoch in hand.
  uint32_t epoch_ = kLoadingEpoch;
  uint32_t ordered_epoch_ = 0;
  uint32_t base_ = 0;
  bool awaits_own_ = false;
  std::set<net::Peer> awaited_;
  wire::Gathered gathered_;
  std::optional<wire::Gathered> answer_;
  std::optional<net::Peer> answered_;  // The parent that has it.
  uint32_t last_wanted_ = 0;
  uint32_t probes_ = 0;
  std::vector<wire::Departure> departures_;
};

}  // namespace lazuli::node
