// Keeps out a folder of a history that a restore has abandoned. One thread.
//
// Note [Histories]
// After all three replicas are restored, numbers and ids are given out again. A later backup has other
// records under the same keys, and tombstones of jobs that are alive. Nothing shows a restore, but it is
// always a start of several replicas at once. So each such start draws a new name for the history, which the
// notes keep:
//
//            one proposes, and the others copy            all three have synced it, and this one is whole
//     (a) -------------------------------------> (a, b) ------------------------------------------------> (b)
//
// So folders that have lost nothing always share a name, and no replica merges from one with which it shares
// none. That of the earlier generation takes the other's name if it has nothing to add. If it has, and both
// peers are later, it is set aside, which is safe because it was an old copy. Otherwise only the operator can
// choose.
//
// A folder that began empty or has lost its note fits any history.
#pragma once

#include "store/records/vetting.h"

namespace lazuli::store {

class Lineage {
 public:
  Lineage(Executor& executor, const Peers& peers, Vetting& vetting, Ledger& ledger)
      : executor_(executor), peers_(peers), vetting_(vetting), ledger_(ledger) {}

  // These two are for each page of a merge. The second throws StoreError unless the page may be merged.
  void tell(DiskNote& note) const;
  void hear(size_t replica, const DiskNote& note);
  // The name is random.
  void propose(uint64_t name) { proposal_ = name; }
  // After each pull, while the replica holds all that both peers do.
  void on_whole();

 private:
  struct Heard {
    uint64_t life = 0;  // This replica's.
    History history;
  };

  void enter(History history);
  Task<> await_sync(Future<Disk::Result> written);
  Task<> judge_own_folder();
  Task<bool> drop_what_peer_has(size_t replica, std::vector<Record>& summaries);

  Executor& executor_;
  const Peers& peers_;
  Vetting& vetting_;
  Ledger& ledger_;
  std::array<Heard, kReplicas> heard_;
  std::optional<History> synced_;  // While the note has a newer one.
  uint64_t proposal_ = 0;
  uint64_t whole_life_ = 0;  // Such a life has no old copy, whatever a peer's generation is.
  uint64_t warned_life_ = 0;
  bool is_judging_ = false;
};

}  // namespace lazuli::store
