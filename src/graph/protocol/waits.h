// Follows a chain of waits through one node, and says what a job that stands still waits for. Not
// thread-safe.
//
// Note [Standstills]
// Whatever `main` waits for is demanded, and a demanded request that stays open is probed every 4 s at most
// (see Note [Cycles of waits]). So the node on which the chain of waits ends hears of it again and again. If
// that node runs no task meanwhile, then the whole job waits for whatever is at that end, and the node says
// what it is. It only reports: a wake-up that was lost is a defect, which a timeout would hide.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "graph/names/tables.h"

namespace lazuli::graph {

struct WaitsEnd {
  Value value;  // Inspected. Unless it is a blackhole, it is what the last task waits for.
  std::optional<machine::TaskId> task;     // The last one on the way.
  bool is_blocked = true;                  // That task.
  std::optional<machine::TaskId> attempt;  // The last one that the way has entered from its attempter.
};

WaitsEnd follow_waits(const Tables& tables, Value value);
WaitsEnd follow_waits(const Tables& tables, machine::TaskId task);

class Standstill {
 public:
  explicit Standstill(Tables& tables) : tables_(tables) {}

  // A demanded chain of waits goes no further than this node. Without an end, the node does not know the
  // request that `asker` waits for. The asker of `main` is kSelf.
  void on_end(PeerId asker, Id request, const std::optional<WaitsEnd>& end);
  // The run's total so far. One that other jobs have kept from its turn has work, and does not stand still.
  void set_wait_for_turns(Duration total) {
    if (std::exchange(wait_for_turns_, total) != total) seen_at_ = Time::min();
  }
  // Empty unless the job stands still here.
  [[nodiscard]] std::string report() const { return is_over() ? "" : report_; }

 private:
  [[nodiscard]] bool is_over() const;
  [[nodiscard]] std::string name(PeerId peer) const;
  [[nodiscard]] std::string describe(const WaitsEnd& end) const;

  Tables& tables_;
  std::pair<PeerId, Id> wait_;  // The one that is followed.
  uint64_t runs_ = 0;           // Of the machine, when it began.
  Time began_at_{};
  Time seen_at_ = Time::min();
  Duration wait_for_turns_{};
  std::string report_;
};

}  // namespace lazuli::graph
