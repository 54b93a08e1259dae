#include "store/services/job_records.h"

#include "store/services/job_ends.h"
#include "store/services/remains.h"

namespace lazuli::store {
namespace {

// For a view of summaries.
Task<> share_lone_records(Quorum& quorum, const View& view) {
  std::map<std::string, size_t> copies;
  for (const std::vector<Record>& held : view.held) {
    for (const Record& summary : held) ++copies[summary.checksum()];
  }
  for (const auto& [key, summary] : view.records) {
    if (copies[summary.checksum()] >= kMajority) continue;
    const View whole = co_await quorum.read_from_all({key});
    if (whole.records.empty()) throw_uncertain();
    co_await quorum.write_back(whole);
  }
}

}  // namespace

uint64_t hold_rank_in(const View& view, const Hash& job) {
  uint64_t rank = 0;
  for (const Hash& folder : {job, submission_of(job)}) {
    if (const Record* hold = view.find(Kind::kHold, folder)) rank = std::max(rank, hold->rank());
  }
  return rank;
}

JobView job_in(View view, const Hash& job) {
  JobView seen{std::move(view)};
  const Hash submission = submission_of(job);
  seen.deleted = seen.view.find(Kind::kTombstone, submission) != nullptr;
  if (seen.deleted) return seen;
  seen.job = seen.view.get<JobRecord>(Kind::kJob, submission);
  seen.lease = seen.view.get<Lease>(Kind::kLease, job);
  seen.outcome = outcome_in(seen.view.find(Kind::kOutcome, job));
  seen.hold_rank = hold_rank_in(seen.view, job);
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
  Stats stats = lease.finds();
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

Task<bool> has_open_row(Quorum& quorum, Hash sweep, JobRecord record) {
  // Rows start in order, so the last are the likeliest.
  for (uint32_t row = row_count(record.rows()); row > 0;) {
    std::vector<std::string> keys;
    for (; row > 0 && keys.size() < kMostRowsInReply; --row)
      keys.push_back(key_of(Kind::kOutcome, row_id(sweep, row)));
    const auto lacks_one = [&](const View& view) {
      return std::ranges::count_if(view.records, [](const auto& entry) {
               return outcome_kind(entry.second) != Outcome::NONE;
             }) < std::ssize(keys);
    };
    const View view = co_await quorum.read_summaries(keys);
    if (lacks_one(view)) {
      view.require_certain(record.witnesses());
      co_return true;
    }
    if (co_await succeeds(share_lone_records(quorum, view))) continue;
    // As in write_back().
    for (size_t answer = 0; view.has_full_disk() && answer < view.answers.size(); ++answer) {
      if (const View rest = view.without(answer); rest.certain(record.witnesses()) && lacks_one(rest))
        co_return true;
    }
    unavailable("a majority of the replicas is unreachable, or has no room");
  }
  co_return false;
}

Task<bool> settle(Quorum& quorum, Hash job, Outcome outcome, std::optional<uint64_t> attempt) {
  JobView seen = co_await read_job(quorum, job);
  const auto is_settled = [&] {
    return seen.deleted ||
           (seen.outcome && (outcome.kind() != Outcome::SAVED || seen.outcome->kind() != Outcome::CANCELLED));
  };
  if (is_settled()) co_await write_back(quorum, job, seen);
  if (is_settled()) co_return false;
  // See Note [Lost jobs].
  if (attempt && !seen.job && seen.view.certain()) reject("{}", no_such_job_message(job.hex()));
  if (outcome.kind() == Outcome::CLUSTER_FAILURE && attempt && seen.lease && seen.lease->attempt() > *attempt)
    reject("the job has another root");
  // The program's own end is the same in every run, and so denies nothing.
  if (outcome.kind() < Outcome::PROGRAM_FAILURE)
    seen.view.require_certain(seen.job.value_or(JobRecord()).witnesses());
  if (is_sweep(job) && seen.job && !co_await has_open_row(quorum, job, *seen.job)) co_return false;
  if (outcome.root().empty() && seen.lease) outcome.set_root(seen.lease->node_name());
  const Record* last = seen.view.find(Kind::kOutcome, job);
  const uint64_t round = last == nullptr ? 0 : round_of(*last);
  std::optional<Outcome> rival;
  if (outcome.kind() != Outcome::CANCELLED && !is_sweep(job) && !is_row(job))
    rival = co_await contest_end(quorum, job, round, outcome, seen.job.value_or(JobRecord()).witnesses());
  if (rival) outcome = *rival;
  if (outcome.kind() != Outcome::SAVED) co_await gather_output(quorum, job);
  co_await quorum.write(outcome_record(job, round, outcome));
  co_return !rival;
}

}  // namespace lazuli::store
