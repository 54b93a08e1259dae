// What every node does in a run that goes back to a snapshot: it restores the parts that are meant for it,
// and tells its parent which hosts below it have done so. Protocol logic, on the loop's thread.
//
// It tells that once it has heard from all of its present children, and again whenever it changes, so
// children may be lost, adopted and given back meanwhile. The root lets the hosts join their parts only once
// every one has loaded. So no run goes on without a host, and a node that comes later has nothing to load.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "node/context.h"
#include "node/job_tree.h"
#include "node/snapshots/part_feeder.h"

namespace lazuli::node {

class Loading {
 public:
  using Order = std::function<void(snapshot::wire::Order, Time now)>;
  using Send = std::function<void(const net::Peer& to, wire::SnapshotMessage)>;

  Loading(const Context& context, const wire::Spec& spec, const JobTree& tree, Order order, Send send)
      : context_(context), spec_(spec), tree_(tree), order_(std::move(order)), send_(std::move(send)) {}

  // For the root, once the spec says what to restore. Others ask it for the parts that are in no file.
  void set_source(const store::Snapshot& snapshot) { source_ = &snapshot; }
  // Whether the worker can start. It fetches what that needs.
  bool prepare();
  // Just after the worker has started, in any run.
  void begin(Time now);
  // An annex counts as one.
  [[nodiscard]] bool is_host() const;
  // The worker has been given all of its parts. Until then it must get no message.
  [[nodiscard]] bool has_begun() const { return state_ >= State::kExpanding; }
  // The root hears of that, and ends the run.
  [[nodiscard]] bool has_failed() const { return obstacle_.has_value(); }
  // Once it has begun: the files that the worker will build its next part on. It gives them once.
  std::vector<RestoredFile> take_bases() { return std::exchange(bases_, {}); }
  // Of this node and all below it.
  [[nodiscard]] wire::Loaded outcome() const;

  // Throws Error on a malformed one.
  void on_message(const net::Peer& from, wire::SnapshotMessage message);
  void on_notice(const snapshot::wire::Notice& notice);
  void on_peer_lost(const net::Peer& peer);
  // Pulses see to it that it is called several times a second.
  void step(Time now);

 private:
  enum class State : uint8_t {
    kNew,
    kFetching,
    kAwaitingWorker,
    kFeeding,
    kPreparing,
    kPrepared,
    kExpanding,
    kLoaded
  };

  // Of the parts that it is a host or an annex of.
  [[nodiscard]] std::vector<int> indices_for(const net::Peer& node) const;
  [[nodiscard]] std::vector<snapshot::wire::Split> own_splits() const;
  [[nodiscard]] std::vector<store::SnapshotPart> parts_for(const net::Peer& host) const;
  void start_feeder(const std::vector<store::SnapshotPart>& parts);
  // The files of its largest part, if they are where this node would put its own.
  [[nodiscard]] std::vector<RestoredFile> choose_bases() const;
  void expand(Time now);
  void watch_time(Time now);
  void fail(wire::Obstacle obstacle);

  const Context& context_;
  const wire::Spec& spec_;
  const JobTree& tree_;
  Order order_;
  Send send_;
  PartFeeder feeder_{context_};

  State state_ = State::kNew;
  std::vector<RestoredFile> bases_;
  const store::Snapshot* source_ = nullptr;
  net::Watch root_watch_;
  bool has_lost_root_ = false;   // While it was fetching.
  Time waiting_since_ = kNever;  // For the root, or for the worker to take a piece.
  std::optional<wire::Obstacle> obstacle_;
  std::map<net::Peer, wire::Loaded> below_;
  std::optional<net::Peer> told_parent_;
  std::string told_;
};

}  // namespace lazuli::node
