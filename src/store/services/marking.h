// Leaves a mark on all three replicas: see Note [Histories]. One thread.
//
// It waits while a disk has too little room, since that replica would owe the mark. A store that began empty
// also waits for its first ballot or user. Until then its keys are random, so no other history has them.
#pragma once

#include "store/services/wall_clock.h"

namespace lazuli::store {

class Marking {
 public:
  Marking(Executor& executor, const Peers& peers, Ledger& ledger, Quorum& quorum, const WallClock& clock)
      : executor_(executor), peers_(peers), ledger_(ledger), quorum_(quorum), clock_(clock) {}

  // Once this replica has read from both peers, and another has started with it.
  void begin();
  void on_stored(const Record& record) const;
  // Throws StoreError.
  Task<Reply> take(Record mark);

 private:
  Task<> mark_until_confirmed();
  Task<> try_to_mark();
  Task<View> give_to_all(Record mark);

  Executor& executor_;
  const Peers& peers_;
  Ledger& ledger_;
  Quorum& quorum_;
  const WallClock& clock_;
  Future<bool> has_history_{executor_};
  bool is_due_ = false;
  std::optional<Record> proposed_;
};

}  // namespace lazuli::store
