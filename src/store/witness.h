// What a node remembers of the writes that the store has acknowledged. One thread.
//
// Whenever it loses a replica, it asks for the last outcome that it stored, so that a loss is told: see
// Note [Eras].
//
// Note [Third copies]
// While a replica is away or full, a write has only two copies. So the store hands a job that ends to its
// root, and the tombstone of one that is deleted to that node and a few others. A node offers these again
// until all three replicas have them. If both copies are lost first, they take their place. A tombstone
// replaces the node's copy of its job, and is never replaced. Neither is taken back once the id has been
// given to a later submission.
//
// Note [Ended credentials]
// A restore of all three replicas would make a credential good again that was revoked or replaced after the
// backups. So every node is given the user's new record, and keeps it for good. It offers these when it
// starts, and whenever it loses a replica. Each ends only the credentials that it lists.
#pragma once

#include <deque>
#include <optional>

#include "store/rpc/replica_caller.h"
#include "store/testimonies.h"

namespace lazuli::store {

class Witness {
 public:
  Witness(Executor& executor, ReplicaCaller& caller, std::filesystem::path folder);

  void on_acknowledged(const Hash& job, const Reply& reply);
  void keep(Testimony testimony);
  void on_peer_lost(const net::Peer& peer);
  // How many subjects it has yet to offer since that life first asked: see Note [Hearing the nodes].
  size_t on_hearing(const net::Address& replica, uint64_t life);

 private:
  void keep(const Hash& subject, const Reply& reply);
  Task<Reply> testify(Testimony testimony);
  Task<> ask_for_outcomes();
  void make_due(std::set<Hash> subjects);
  Task<> offer_due();
  Task<bool> offer(Hash subject);

  Executor& executor_;
  ReplicaCaller& caller_;
  std::optional<Hash> last_;
  std::deque<Hash> to_ask_for_;  // A task works through it, unless it is empty.
  Testimonies kept_;
  std::set<Hash> due_;      // To be offered.
  std::set<Hash> settled_;  // Ended credentials that are not.
  std::set<Hash> awaited_;  // By a hearing. They go first.
  std::map<net::Address, uint64_t> hearers_;
  uint64_t hearings_ = 0;
  bool is_offering_ = false;
  Future<bool> resting_{executor_};
};

}  // namespace lazuli::store
