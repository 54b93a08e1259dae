// The root's record of the nodes that have left its run, or are about to, and of how often the job loses
// nodes. See Note [Stakes]. Protocol logic, on the loop's thread.
//
//                its parent in the tree loses it            the store drops it too
//     (a node) ----------------------------------> missing ------------------------> lost
//                                                     '--> forgotten, since only that link had broken
#pragma once

#include <optional>
#include <vector>

#include "node/node.pb.h"
#include "policy/losses.h"
#include "sched/members/roster.h"

namespace lazuli::node {

class Departures {
 public:
  struct Loss {
    Duration stake{};  // The largest.
    std::vector<net::Peer> nodes;
  };

  Departures(const store::Lessons& lessons, Time start);

  // Throws Error on a malformed one.
  void on_missing(const wire::Departure& news, Time now);
  void forget(const net::Peer& node);
  // Once every host has loaded. A node also says that it has left a run that it has yet to hear of.
  void forget_farewells() {
    std::erase_if(missing_, [](const Missing& one) { return one.has_left; });
  }
  // The nodes that have been lost together since the last call.
  std::optional<Loss> take_loss(const sched::Roster& roster, Time now);
  // When to call that again.
  [[nodiscard]] Time next_look() const { return next_look_; }
  // A cut that is due then waits a while if a node is missing, or it would replace one that has that node's
  // part.
  [[nodiscard]] Time earliest_cut(Time due) const;
  [[nodiscard]] bool has_lost_any() const { return losses_ > 0; }
  // For one that has been repaired. The loss that ends a run is counted by describe().
  void count_loss(Time now) {
    ++losses_;
    last_loss_ = now;
  }
  // If they come at even intervals, as when machines are replaced in turn.
  [[nodiscard]] Time next_loss() const;

  [[nodiscard]] policy::LossRecord record(Time now) const { return earlier_.after(now - start_, losses_); }
  // A root cannot report its own death. So each report has the record as it would be if the run were lost
  // now, until the run `ends_in_order`. `unsaved` is for how long it has evaluated, unless it has a snapshot.
  void describe(store::Lessons& lessons, bool ends_in_order, std::optional<Duration> unsaved, Time now) const;

 private:
  struct Missing {
    net::Peer node;
    Duration stake;
    bool has_left = false;  // By its own word.
    Time since;
  };

  policy::LossRecord earlier_;
  Time start_;
  Time last_loss_;  // Or the run's start.
  double losses_ = 0;
  std::vector<Missing> missing_;
  Time next_look_ = kNever;
};

// For any number, since a client or a worker may have chosen it.
Duration bounded_duration(double seconds);

}  // namespace lazuli::node
