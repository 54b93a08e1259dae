// What the cluster can hold when none of its nodes is away. Not thread-safe.
//
// Note [Nodes that are away]
// Nothing tells a node that is paused, cut off or restarting from one that has gone for good. So it counts as
// away for kLongestAbsence, or until another has taken its place. A want of memory is final only if no node
// that could have helped was away:
//
//     a run with sparks ends for memory ---> runs without them ---> that ends for memory too
//        ^                                                            |               |
//        |         nodes were away during one of those runs, or a larger one is       | otherwise
//        +----- none is away <----- queued <--------------------------'               v
//                                                                                   failed
//
// The run without sparks comes first, since it may give the answer with no wait. Replicas tell each other
// what they remember, so one that starts knows who is away. Each also keeps that in its note, where the time
// of absence stands still while the replica is down. Without one, it goes by the leases.
#pragma once

#include <deque>
#include <utility>

#include "base/time.h"
#include "store/protocol.pb.h"

namespace lazuli::store {

class UsualCapacity {
 public:
  static constexpr Duration kLongestAbsence = std::chrono::minutes(5);

  // The cluster has had this until now.
  void note(const Capacity& capacity, Time now);
  // The most that it has had lately, or has at `present`.
  [[nodiscard]] Capacity at(Time now, Capacity present) const;
  // How long ago it last had more than at `present`, or 0.
  [[nodiscard]] Duration absence(Time now, const Capacity& present) const;
  void tell(Members& members, Time now) const;
  void hear(const Members& members, Time now);

 private:
  std::deque<std::pair<Capacity, Time>> past_;  // Each with its end.
};

}  // namespace lazuli::store
