// Tells any user what every user has used, and which jobs are unfinished. Of another's job it shows neither
// the id, nor anything that its owner wrote. One thread.
//
// The answer is this replica's own, after an attempt to catch up. A deleted job's time is in its tombstone.
#pragma once

#include "store/services/job_service.h"

namespace lazuli::store {

class UsageService {
 public:
  UsageService(Ledger& ledger, Merger& merger, const JobService& jobs)
      : ledger_(ledger), merger_(merger), jobs_(jobs) {}

  // One page. Throws StoreError.
  Task<Reply> answer(const net::Identity& identity, const GetUsage& request);

 private:
  void count(const Hash& id, const net::Identity& identity, Usage& usage);

  Ledger& ledger_;
  Merger& merger_;
  const JobService& jobs_;
};

}  // namespace lazuli::store
