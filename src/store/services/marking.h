// Leaves a mark on all three replicas: see Note [Histories]. One thread.
//
// It waits while the store is empty, since there is then no history to keep, and while a disk has too little
// room for it, since that replica would owe it.
#pragma once

#include "store/services/wall_clock.h"

namespace lazuli::store {

class Marking {
 public:
  Marking(Executor& executor, const Peers& peers, Ledger& ledger, const Merger& merger, Quorum& quorum,
          const WallClock& clock)
      : executor_(executor),
        peers_(peers),
        ledger_(ledger),
        merger_(merger),
        quorum_(quorum),
        clock_(clock) {}

  // Once this replica has read from both peers, and another has started with it.
  void begin();
  void on_stored() const { has_stored_.set(true); }
  // Throws StoreError.
  Task<> take(Record mark);

 private:
  Task<> mark();
  Task<> try_to_mark();
  Task<> store_on_all(Record mark);

  Executor& executor_;
  const Peers& peers_;
  Ledger& ledger_;
  const Merger& merger_;
  Quorum& quorum_;
  const WallClock& clock_;
  Future<bool> has_stored_{executor_};
  bool is_due_ = false;
  std::optional<Record> proposed_;
};

}  // namespace lazuli::store
