// Keeps out a folder of a history that a restore has abandoned. One thread.
//
// Note [Histories]
// After all three replicas are restored, numbers and ids are given out again. A later backup has other
// records under the same keys, and tombstones of jobs that are alive. Nothing shows a restore, but it is
// always a start of several replicas at once. So each such start leaves a mark (services/marking.h), a record
// with a random name that begins with the time:
//
//                  all three have synced it
//     proposed -------------------------------> confirmed
//
// Both sides of a merge tell their latest confirmed mark. A folder whose marks are all earlier neither gives
// nor takes until it has been judged:
//
//     the operator has vouched for it (kinship.h)     it merges
//     it has nothing that this peer lacks             it merges
//     the third replica does not answer               it waits
//     a peer attests no later mark                    it merges
//     it has nothing that both peers lack             it merges
//     otherwise                                       it is set aside, and begins empty
//
// Only names, versions, users and deletions count for that. A folder that merges stores the mark first.
//
// To hold a mark proves nothing, since it may have been copied from the one old disk. A replica *attests* one
// in its note if it took part in confirming it, or has since merged from both peers. So a folder that both
// attest against is not the one that they met in its place, and to set it aside loses a disk that was already
// old. Only the earlier side ever waits, and only for the third replica. The time decides only between two
// histories that have each left marks since they parted.
#pragma once

#include <set>

#include "store/records/vetting.h"

namespace lazuli::store {

// Its key sorts before those of the marks that the ledger holds.
Record next_mark(Ledger& ledger, uint64_t unix_ms, uint64_t random);
Record confirmed(const Record& mark);

class Lineage {
 public:
  Lineage(const Peers& peers, Vetting& vetting, Ledger& ledger)
      : peers_(peers), vetting_(vetting), ledger_(ledger) {}

  // All of these throw StoreError (kUnavailable). A mark is given by its key, and is empty if there is none.
  std::string latest_confirmed();
  // Before giving to a peer that has told that mark.
  void require_judged(const std::string& mark);
  // Before taking from one.
  Task<> judge(size_t replica, std::string mark);

 private:
  using Summaries = std::vector<Record>;

  bool is_in_doubt(const std::string& mark);
  Task<Reply> recognise(size_t replica, std::span<const Record> summaries);
  Task<Summaries> lacked_by(size_t replica, Summaries summaries);
  Task<bool> is_abandoned(size_t replica);

  const Peers& peers_;
  Vetting& vetting_;
  Ledger& ledger_;
  // All in one life of this replica's.
  struct Trial {
    uint64_t life = 0;
    std::set<std::string> passed;                          // Marks.
    std::array<std::optional<Summaries>, kReplicas> news;  // To each peer, as far as is known.
    bool has_warned = false;
  } trial_;
};

}  // namespace lazuli::store
