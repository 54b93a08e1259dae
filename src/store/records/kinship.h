// Finds out whether a folder that names no cluster is this cluster's, by asking the peers about its records.
// Such a folder is from release 0.3.0 or before, or has lost its note. One thread.
//
// Until it is known, the ledger is unnamed, and nothing is copied to it or from it. The folder is taken if
//
//   - a peer has the very same record of a job, a user, a module or an upload. Those carry random numbers or
//   times;
//   - or each of its records is no news to some peer, so that it changes nothing;
//   - or all that both peers lack is parts of uploads, which no job names and so no answer shows.
//
// Two unnamed folders cannot vouch for each other against a third that is named and has other jobs.
//
// Otherwise, once both have answered, it is refused. Beside a peer that has lost its data it may yet be this
// cluster's, but the same bytes may be another's, and only the operator knows which.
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
  enum class Verdict : uint8_t { kUnknown, kOwn, kForeign, kScraps, kUploads, kDoubtful };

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
