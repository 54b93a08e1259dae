// Reading one job's records from a majority, and ending a job. One thread. All throw StoreError.
#pragma once

#include <optional>

#include "store/records/quorum.h"
#include "store/services/wall_clock.h"

namespace lazuli::store {

struct JobView {
  View view;
  bool deleted = false;
  std::optional<JobRecord> job;
  std::optional<Lease> lease;
  std::optional<Outcome> outcome;
};

// Two submissions of one job have an upload each. The later stays, since the earlier may have been swept.
inline Record job_record(const Hash& id, const JobRecord& job) {
  return make_record(key_of(Kind::kJob, id), job.aged_from_unix_ms(), job.SerializeAsString());
}
Record chunk_record(const Hash& folder, std::string data);

// A serialised Program.
Task<std::string> read_program(Quorum& quorum, const JobRecord& job);

// Does not write back.
Task<JobView> read_job(Quorum& quorum, Hash job);

// Stores the outcome at a majority, unless the job is seen to have one: then that is stored there instead.
// Two that race are both stored, and the higher rank stays.
Task<> settle(Quorum& quorum, Hash job, Outcome outcome);

}  // namespace lazuli::store
