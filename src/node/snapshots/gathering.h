// What every node does for one run's snapshots: it restores the parts that are meant for it, has its worker
// cut when the root says so, and gathers the parts of the nodes below it. Protocol logic, on the loop's
// thread.
//
// The root's pulses name an epoch. Each node answers its parent once, when it has its own part and the
// answers of those that were its children then. If one of them is lost meanwhile, that snapshot has failed.
// In a run that restores one, the first epoch has no parts, and an answer says that the nodes have loaded
// theirs.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "node/context.h"
#include "node/job_tree.h"
#include "node/snapshots/part_feeder.h"
#include "node/snapshots/part_shelf.h"

namespace lazuli::node {

inline constexpr uint32_t kLoadingEpoch = 1;

class Gathering {
 public:
  using Order = std::function<void(snapshot::wire::Order, Time now)>;

  Gathering(const Context& context, RunId run, const wire::Spec& spec, JobTree& tree, Order order)
      : context_(context),
        run_(run),
        spec_(spec),
        tree_(tree),
        order_(std::move(order)),
        shelf_(context, run, spec) {}

  // For the root, once the spec says what to restore. Others ask it for the parts that are in no file.
  void set_source(const store::Snapshot& snapshot) { source_ = &snapshot; }
  // Whether the worker can start. It fetches what that needs.
  bool prepare();
  // Just after the worker has started.
  void begin(Time now);
  // The worker has been given all of its parts. Until then it must get no message.
  [[nodiscard]] bool has_begun() const { return has_begun_; }
  // The root hears of that, and ends the run.
  [[nodiscard]] bool has_failed_to_load() const { return load_obstacle_ && !load_obstacle_->empty(); }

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
  [[nodiscard]] const snapshot::wire::Summary& own_summary() const { return shelf_.summary(); }

 private:
  [[nodiscard]] std::vector<store::SnapshotPart> parts_for(const net::Peer& host) const;
  void begin_epoch(uint32_t epoch);
  void add(wire::Gathered more);
  [[nodiscard]] size_t inline_bytes() const;
  void send(const net::Peer& to, wire::SnapshotMessage message);

  const Context& context_;
  RunId run_;
  const wire::Spec& spec_;
  JobTree& tree_;
  Order order_;
  PartShelf shelf_;
  PartFeeder feeder_{context_};

  // Restoring.
  const store::Snapshot* source_ = nullptr;
  net::Watch root_watch_;
  bool has_asked_root_ = false;
  bool has_fetched_ = false;
  std::optional<std::string> load_obstacle_;  // Empty once the worker has loaded its parts.
  bool is_hindered_ = false;
  bool has_worker_ = false;
  bool has_begun_ = false;
  bool has_joined_ = false;

  // The epoch in hand.
  uint32_t epoch_ = 0;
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
