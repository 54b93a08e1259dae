#include "store/services/job_records.h"

namespace lazuli::store {

Record chunk_record(const Hash& folder, std::string data) {
  if (data.size() > kChunkBytes) refuse("a chunk has more than {} bytes", kChunkBytes);
  std::string key = key_of(Kind::kChunk, folder, Hash::of(data).view());
  return make_record(std::move(key), 0, std::move(data));
}

Task<std::string> read_program(Quorum& quorum, const JobRecord& job) {
  if (!job.program().empty()) co_return job.program();
  std::optional<Record> stored =
      co_await quorum.fetch(key_of(Kind::kProgram, Hash::from_bytes(job.input().folder())));
  if (!stored) reject("the job's program is no longer in the store");
  co_return std::move(*stored->mutable_value());
}

Task<JobView> read_job(Quorum& quorum, Hash job) {
  JobView seen{co_await quorum.read({key_of(Kind::kTombstone, job), key_of(Kind::kJob, job),
                                     key_of(Kind::kLease, job), key_of(Kind::kOutcome, job)})};
  seen.deleted = seen.view.find(Kind::kTombstone, job) != nullptr;
  if (seen.deleted) co_return seen;
  seen.job = seen.view.get<JobRecord>(Kind::kJob, job);
  seen.lease = seen.view.get<Lease>(Kind::kLease, job);
  seen.outcome = seen.view.get<Outcome>(Kind::kOutcome, job);
  co_return seen;
}

Task<> settle(Quorum& quorum, Hash job, Outcome outcome) {
  const JobView seen = co_await read_job(quorum, job);
  if (seen.deleted || seen.outcome) co_return co_await quorum.write_back(seen.view);
  if (outcome.root().empty() && seen.lease) outcome.set_root(seen.lease->node_name());
  co_await quorum.write(
      make_record(key_of(Kind::kOutcome, job), outcome.kind(), outcome.SerializeAsString()));
}

}  // namespace lazuli::store
