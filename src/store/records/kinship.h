// Finds out whether a folder that names no cluster is this cluster's, by asking the peers about its records.
// Such a folder is from release 0.3.0 or before, or has lost its note. One thread.
//
// Until it is known, the ledger is unnamed, and nothing is copied to it or from it. The folder is taken if
//
//   - a peer has the very same record of a job, a user, a module or an upload. Those carry random numbers or
//   times;
//   - or it has deleted a job that a peer holds, and whose key was random;
//   - or each of its records is no news to some peer, so that it changes nothing;
//   - or all that both peers lack is parts of uploads, which no job names and so no answer shows;
//   - or neither peer holds anything that it could spoil;
//   - or a peer is refilling, and so may have held the second copy, and neither has ever been merged.
//
// Otherwise, once both have answered, it is refused. If neither has lost its data, whatever this cluster had
// acknowledged from the folder would be on a peer too. And one that has been merged has copied all that was
// at this address, from a folder that had the name by then.
//
// Damage can leave too little of a replica's own file to be known. So what was saved from a damaged file is
// refused only for a job, a user or a module that both peers lack. Anything else is left aside.
#pragma once

#include "store/records/ledger.h"
#include "store/records/vetting.h"

namespace lazuli::store {

class Kinship {
 public:
  Kinship(Executor& executor, const Peers& peers, Vetting& vetting, Ledger& ledger, const Hash& cluster);

  // Throws DiskUnusable once the folder has been found to be another cluster's.
  void require_own_folder() const;
  // Throws StoreError (kUnavailable).
  [[nodiscard]] Reply answer(const Records& summaries) const;

 private:
  enum class Verdict : uint8_t { kUnknown, kOwn, kForeign, kScraps, kUploads };

  [[nodiscard]] bool holds_job_of_random_key(const Hash& id) const;
  Task<> watch();
  Task<Verdict> judge();

  Executor& executor_;
  const Peers& peers_;
  Vetting& vetting_;
  Ledger& ledger_;
  const Hash cluster_;
  bool is_foreign_ = false;
};

}  // namespace lazuli::store
