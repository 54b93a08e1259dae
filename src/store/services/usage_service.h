// Tells any user what every user has used, and which jobs are unfinished. Of another's job it shows neither
// the id, nor anything that its owner wrote. One thread.
//
// The answer is this replica's own, after an attempt to catch up. A deleted job's time is in its tombstone.
#pragma once

#include "store/services/job_service.h"

namespace lazuli::store {

class UsageService {
 public:
  UsageService(Executor& executor, Ledger& ledger, Merger& merger, JobIndex& index, const JobService& jobs)
      : executor_(executor), ledger_(ledger), merger_(merger), index_(index), jobs_(jobs) {}

  // Throws StoreError.
  Task<Reply> answer(const net::Identity& identity, const GetUsage& request);

 private:
  void count(const Hash& id, const net::Identity& identity, Usage& usage);

  Executor& executor_;
  Ledger& ledger_;
  Merger& merger_;
  JobIndex& index_;
  const JobService& jobs_;
};

}  // namespace lazuli::store
