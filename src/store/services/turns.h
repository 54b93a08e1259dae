// The order in which the replicas try to give a job its first root. One thread.
//
// The job's coordinator is first. But a replica that is up may be unable to start anything, as when it cannot
// reach the nodes, and each job would then wait for its turn to pass. So one that has been seen to miss its
// turn goes last for a while. Every replica sees the same roots begin, and so has about the same order. Where
// two differ, a job waits a turn, or has a second root for a moment.
#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "store/limits.h"

namespace lazuli::store {

class Turns {
 public:
  static constexpr Duration kTurn = 1s;
  using Order = std::array<size_t, kReplicas>;

  // Each replica once, from that one round.
  static Order from(uint64_t first) {
    Order order{};
    for (size_t& replica : order) replica = first++ % kReplicas;
    return order;
  }

  [[nodiscard]] Order for_first_root(uint64_t coordinator, Time now) const {
    Order order = from(coordinator);
    std::ranges::stable_partition(order, [&](size_t replica) { return now >= last_until_.at(replica); });
    return order;
  }

  // That replica has started a job, which had been ready for so long.
  void on_first_root(uint64_t coordinator, size_t starter, Duration waited, Time now) {
    for (const size_t replica : for_first_root(coordinator, now)) {
      if (replica == starter || waited < kTurn / 2) break;
      last_until_.at(replica) = now + kLastFor;
    }
    last_until_.at(starter) = Time::min();
  }

 private:
  static constexpr Duration kLastFor = 30s;

  std::array<Time, kReplicas> last_until_{Time::min(), Time::min(), Time::min()};
};

}  // namespace lazuli::store
