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

inline constexpr uint32_t kLoadingEpoch = 1;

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

  // Asks the root for a snapshot, since this node is about to leave.
  void ask_for_cut();
  [[nodiscard]] bool owes_part() const { return last_wanted_ != 0 && !(answer_ && epoch_ >= last_wanted_); }

  // The rest are for the root.
  [[nodiscard]] bool is_cut_wanted() const { return last_wanted_ > epoch_; }
  // The whole tree's answer. It gives each once.
  std::optional<wire::Gathered> take_answer();
  void order_census(Time now);
  [[nodiscard]] const snapshot::wire::Summary& own_summary() const { return shelf_.summary(); }

 private:
  [[nodiscard]] bool has_turn_to_sweep(uint32_t epoch) const;
  void order_worker(Time now);
  void forget_former_children();
  void begin_epoch(uint32_t epoch);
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
};

}  // namespace lazuli::node
