// What a node remembers of the outcomes that the store has acknowledged to it. One thread.
//
// Whenever it loses a replica, it asks for the last of them, so that a loss is told: see Note [Eras].
//
// Note [Third copies]
// While a replica is away, an outcome has only two copies. So the store hands the job's record and its
// outcome to the root, unless the result has chunks. The node keeps them in memory, and offers them again
// until all three replicas have the outcome, or the job is deleted. If both copies are lost first, these take
// their place.
#pragma once

#include <deque>
#include <optional>

#include "store/rpc/replica_caller.h"

namespace lazuli::store {

class Witness {
 public:
  Witness(Executor& executor, ReplicaCaller& caller) : executor_(executor), caller_(caller) {}

  void on_acknowledged(const Hash& job, const Reply& reply);
  void on_peer_lost(const net::Peer& peer);

 private:
  Task<Reply> testify(Testimony testimony);
  Task<> ask_for_outcomes();
  Task<> offer_copies();

  Executor& executor_;
  ReplicaCaller& caller_;
  std::optional<Hash> last_;
  // A task works through each of these two, unless it is empty.
  std::deque<Hash> to_ask_for_;
  std::deque<Testimony> copies_;
  size_t copied_bytes_ = 0;
};

}  // namespace lazuli::store
