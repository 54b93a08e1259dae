// What a node remembers of the outcomes that the store has acknowledged. One thread.
//
// Whenever it loses a replica, it asks for the last outcome that it stored, so that a loss is told: see
// Note [Eras].
//
// Note [Third copies]
// While a replica is away or full, a write has only two copies. So the store hands a job that ends to its
// root, whose node offers it again until all three replicas have it. If both copies are lost first, it takes
// their place. The node drops it once the job has been deleted, its id has been given to a later submission,
// or the store has begun another epoch.
#pragma once

#include <deque>
#include <optional>

#include "store/rpc/replica_caller.h"
#include "store/testimonies.h"

namespace lazuli::store {

class Witness {
 public:
  Witness(Executor& executor, ReplicaCaller& caller, std::filesystem::path folder);

  void on_acknowledged(const Hash& job, uint64_t epoch, const Reply& reply);
  void on_peer_lost(const net::Peer& peer);

 private:
  Task<Reply> testify(Testimony testimony);
  Task<> ask_for_outcomes();
  void make_due(std::set<Hash> jobs);
  Task<> offer_due();
  Task<bool> offer(Hash job);

  Executor& executor_;
  ReplicaCaller& caller_;
  std::optional<Testimony> last_;     // Without records.
  std::deque<Testimony> to_ask_for_;  // Likewise. A task works through it, unless it is empty.
  Testimonies kept_;
  std::set<Hash> due_;  // To be offered.
  bool is_offering_ = false;
};

}  // namespace lazuli::store
