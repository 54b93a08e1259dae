// Has the nodes give back what they keep, before this replica denies anything. One thread.
//
// Note [Hearing the nodes]
// Two replicas that begin lives at once may both have lost data, and only nodes may have the rest: see
// store/witness.h. So a life is not merged until it has heard the nodes, or has read from two peers that
// have. One replica's restart therefore asks no node.
//
// Nothing is promised of a node. One that is away, silent or gets nowhere is passed over after a few seconds.
#pragma once

#include "store/records/merger.h"
#include "store/services/roster.h"

namespace lazuli::store {

class Hearing {
 public:
  Hearing(Rpc& rpc, const Ledger& ledger, Merger& merger, const LossAlarm& loss_alarm, const Roster& roster);

 private:
  Task<> hear_in_each_life();
  Task<> hear(uint64_t life);

  Rpc& rpc_;
  const Ledger& ledger_;
  Merger& merger_;
  const LossAlarm& loss_alarm_;
  const Roster& roster_;
};

}  // namespace lazuli::store
