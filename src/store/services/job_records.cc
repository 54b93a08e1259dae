#include "store/services/job_records.h"

#include "store/services/remains.h"

namespace lazuli::store {

JobView job_in(View view, const Hash& job) {
  JobView seen{std::move(view)};
  const Hash submission = submission_of(job);
  seen.deleted = seen.view.find(Kind::kTombstone, submission) != nullptr;
  if (seen.deleted) return seen;
  seen.job = seen.view.get<JobRecord>(Kind::kJob, submission);
  seen.lease = seen.view.get<Lease>(Kind::kLease, job);
  seen.outcome = outcome_in(seen.view.find(Kind::kOutcome, job));
  for (const Hash& folder : {job, submission}) {
    if (const Record* hold = seen.view.find(Kind::kHold, folder))
      seen.hold_rank = std::max(seen.hold_rank, hold->rank());
  }
  if (!is_row(job)) return seen;
  if (seen.job && row_number(job) > row_count(seen.job->rows())) {
    seen.job.reset();
  } else if (!seen.outcome) {
    seen.outcome = outcome_in(seen.view.find(Kind::kOutcome, submission));
    if (seen.outcome && seen.lease) *seen.outcome->mutable_stats() = stats_of(*seen.lease);
  }
  return seen;
}

Stats stats_of(const Lease& lease) {
  Stats stats;
  const uint64_t rollbacks = lease.rollbacks() + (lease.goes_back() ? 1 : 0);
  stats.set_restarts(lease.starts() - 1 - rollbacks);
  stats.set_run_seconds(lease.earlier_seconds());
  stats.set_log(lease.log());
  auto& more = *stats.mutable_more();
  if (rollbacks > 0) more["rollbacks"] = static_cast<double>(rollbacks);
  if (const double cpu_seconds = cpu_seconds_of_all_runs(lease); cpu_seconds > 0)
    more["earlier_cpu_seconds"] = cpu_seconds;
  return stats;
}

Record chunk_record(const Hash& folder, std::string data) {
  if (data.size() > kChunkBytes) refuse("a chunk has more than {} bytes", kChunkBytes);
  std::string key = key_of(Kind::kChunk, folder, Hash::of(data).view());
  return make_record(std::move(key), 0, std::move(data));
}

Record lease_record(const Hash& job, const Lease& lease) {
  return make_record(key_of(Kind::kLease, job), rank_of(lease), lease.SerializeAsString());
}

Record outcome_record(const Hash& job, uint64_t round, const Outcome& outcome) {
  return make_record(key_of(Kind::kOutcome, job), round * kRanksInRound + outcome.kind(),
                     encode_alike(outcome));
}

std::optional<Outcome> outcome_in(const Record* record) {
  if (record == nullptr || outcome_kind(*record) == Outcome::NONE) return std::nullopt;
  return decode<Outcome>(record->value());
}

Task<bool> has_tombstone(Quorum& quorum, Hash folder) {
  const View view = co_await quorum.read({tombstone_key(folder)});
  co_return !view.records.empty();
}

Task<bool> is_deletion_announced(Quorum& quorum, Hash folder,
                                 google::protobuf::RepeatedField<uint64_t> witnesses) {
  const View view = co_await quorum.read({announcement(folder).key(), key_of(Kind::kTombstone, folder)});
  if (view.records.empty()) view.require_certain(witnesses);
  co_return !view.records.empty();
}

Task<std::string> read_program(Quorum& quorum, const JobRecord& job) {
  if (!job.program().empty()) co_return job.program();
  std::optional<Record> stored =
      co_await quorum.fetch(key_of(Kind::kProgram, Hash::from_bytes(job.input().folder())));
  if (!stored) reject("{}", kLostProgramMessage);
  co_return std::move(*stored->mutable_value());
}

Task<std::optional<JobRecord>> fetch_record(Quorum& quorum, Hash job) {
  const std::optional<Record> stored = co_await quorum.fetch(key_of(Kind::kJob, submission_of(job)));
  if (!stored) co_return std::nullopt;
  co_return decode<JobRecord>(stored->value());
}

Task<RowPage> read_page(Quorum& quorum, const JobRecord& sweep, int page) {
  const Rows& rows = sweep.rows();
  const std::optional<Record> stored =
      co_await quorum.fetch(key_of(Kind::kChunk, Hash::from_bytes(sweep.input().folder()), rows.pages(page)));
  if (!stored) reject("{}", kLostInputMessage);
  RowPage found;
  if (!found.ParseFromString(stored->value()) ||
      first_row_of(rows, page) + found.rows_size() != rows.last_rows(page) + 1)
    reject("the sweep's rows are malformed");
  co_return found;
}

Task<JobRecord> own_record(Quorum& quorum, Hash job, JobRecord record) {
  if (!is_row(job)) co_return record;
  const int page = page_of(record.rows(), row_number(job));
  const RowPage rows = co_await read_page(quorum, record, page);
  const uint32_t place = row_number(job) - first_row_of(record.rows(), page);
  record.mutable_arguments()->MergeFrom(rows.rows(static_cast<int>(place)).words());
  record.clear_rows();
  co_return record;
}

Task<JobView> read_job(Quorum& quorum, Hash job) {
  std::vector keys{tombstone_key(job),          key_of(Kind::kJob, submission_of(job)),
                   key_of(Kind::kLease, job),   key_of(Kind::kOutcome, job),
                   key_of(Kind::kPrinted, job), key_of(Kind::kHold, job)};
  for (const Kind kind : {Kind::kOutcome, Kind::kHold}) {
    if (is_row(job)) keys.push_back(key_of(kind, submission_of(job)));
  }
  co_return job_in(co_await quorum.read(std::move(keys)), job);
}

Task<> write_back(Quorum& quorum, Hash job, JobView& seen) {
  std::exception_ptr failure;
  try {
    co_return co_await quorum.write_back(seen.view);
  } catch (const StoreError&) {
    if (seen.deleted || !seen.view.has_full_disk()) throw;
    failure = std::current_exception();
  }
  const auto witnesses = seen.job.value_or(JobRecord()).witnesses();
  for (size_t answer = 0; answer < seen.view.answers.size(); ++answer) {
    View rest = seen.view.without(answer);
    if (!rest.certain(witnesses) || !co_await succeeds(quorum.write_back(rest))) continue;
    seen = job_in(std::move(rest), job);
    co_return;
  }
  std::rethrow_exception(failure);
}

Task<> settle(Quorum& quorum, Hash job, Outcome outcome, std::optional<uint64_t> attempt) {
  JobView seen = co_await read_job(quorum, job);
  const bool is_result = outcome.kind() == Outcome::SAVED;
  const auto is_settled = [&] {
    return seen.deleted || (seen.outcome && (!is_result || seen.outcome->kind() == Outcome::SAVED));
  };
  if (is_settled()) co_await write_back(quorum, job, seen);
  if (is_settled()) co_return;
  if (outcome.kind() == Outcome::CLUSTER_FAILURE && attempt && seen.lease && seen.lease->attempt() > *attempt)
    reject("the job has another root");
  if (!is_result) co_await gather_output(quorum, job);
  if (outcome.root().empty() && seen.lease) outcome.set_root(seen.lease->node_name());
  const Record* last = seen.view.find(Kind::kOutcome, job);
  co_await quorum.write(outcome_record(job, last == nullptr ? 0 : round_of(*last), outcome));
}

}  // namespace lazuli::store
