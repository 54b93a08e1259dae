// What the job service does for sweeps: see Note [Rows].
#include "store/chunks.h"
#include "store/services/job_service.h"
#include "store/services/mending.h"

namespace lazuli::store {
namespace {

constexpr uint64_t kReplyBytes = uint64_t{2} << 20;
// Two tails, and a short list of files. A longer one is checked against the quota.
constexpr size_t kMostUncheckedBytes = 4 * kMaxTailBytes;

}  // namespace

bool JobService::is_held(const Hash& job) const {
  if (ledger_.is_held(job)) return true;
  const JobIndex::Entry* sweep = is_sweep(job) ? index_.find(job) : nullptr;
  if (sweep == nullptr) return false;
  const RowCounts counts = sweep->row_counts();
  return dispatcher_.holds_rows_singly(
      job, counts.total() - counts.saved() - counts.failed() - counts.cancelled());
}

// The status has the sweep's own outcome, if it has one.
void JobService::add_tally(const Hash& sweep, JobStatus& status) const {
  const JobIndex::Entry* entry = index_.find(sweep);
  if (entry == nullptr) return;
  const RowCounts& counts = *status.mutable_rows() = entry->row_counts();
  status.mutable_stats()->set_cpu_seconds(entry->cpu_seconds);
  if (entry->tally) status.set_result_bytes(entry->tally->result_bytes);
  if (const std::optional<JobState> state = entry->final_state()) {
    status.set_state(*state);
  } else if (!is_finished(status.state()) && entry->tally) {
    status.set_state(RUNNING);
  }
  if (status.state() == SAVED) {
    status.clear_error();
    status.clear_cluster_failure();
  } else if (status.state() == FAILED && (status.error().empty() || entry->outcome == Outcome::CANCELLED)) {
    status.set_error(fmt::format("{} of its {} rows failed", counts.failed(), counts.total()));
    status.set_cluster_failure(entry->tally && entry->tally->by_kind[Outcome::PROGRAM_FAILURE] == 0);
  }
}

// Makes what this replica holds of its rows' outcomes safe to report.
Task<> JobService::share_rows(Hash sweep) {
  std::vector<Record> unshared = ledger_.unshared();
  const std::string prefix = prefix_with_rows(Kind::kOutcome, sweep);
  std::erase_if(unshared, [&](const Record& summary) { return !summary.key().starts_with(prefix); });
  co_await quorum_.write_back(unshared);
}

// The counts of an unfinished sweep are only progress. Those of a finished one are as sure as a job's
// outcome.
Task<Reply> JobService::report_sweep(Hash id, const JobView& seen, bool waiting) {
  const bool is_certain = co_await merger_.catch_up();
  const uint64_t life = ledger_.life();
  co_await index_.update();
  if (ledger_.has(Kind::kTombstone, id)) reject("{}", deleted_job_message(id));
  if (life != ledger_.life() || index_.find(id) == nullptr) throw_uncertain();
  Reply reply;
  const JobStatus& status = *reply.add_jobs() = status_of(id, seen.job.value(), std::nullopt, seen.outcome);
  if (!is_certain && status.state() != SAVED && (!waiting || is_finished(status.state()))) throw_uncertain();
  if (is_finished(status.state())) co_await share_rows(id);
  co_return reply;
}

Task<Reply> JobService::rows(const net::Identity& identity, const GetRows& request) {
  const Hash id = Hash::from_bytes(request.sweep());
  JobRecord sweep = (co_await look_up(identity, id, request.followed())).job.value();
  const uint32_t first = request.numbers().empty() ? 0 : request.numbers(0);
  if (!is_sweep(id) || first == 0 || first > row_count(sweep.rows()))
    reject("job {} has no such row", id.hex());
  const int page = page_of(sweep.rows(), first);
  const RowPage words = co_await read_page(quorum_, sweep, page);

  std::vector keys{tombstone_key(id), key_of(Kind::kOutcome, id), key_of(Kind::kHold, id)};
  std::vector<uint32_t> numbers;
  uint64_t bytes = 0;
  for (const uint32_t number : request.numbers()) {
    if (number < first || number > sweep.rows().last_rows(page) || numbers.size() == kMostRowsInReply ||
        bytes >= kReplyBytes)
      break;
    numbers.push_back(number);
    const std::optional<Record> known =
        ledger_.summary(keys.emplace_back(key_of(Kind::kOutcome, row_id(id, number))));
    if (!known || outcome_kind(*known) == Outcome::NONE)
      keys.push_back(key_of(Kind::kHold, row_id(id, number)));
    bytes += known ? known->value_bytes() : kReplyBytes / kMostRowsInReply;
  }
  View view = co_await quorum_.read(std::move(keys));
  if (view.find(Kind::kTombstone, id) != nullptr) reject("{}", deleted_job_message(id));
  std::vector<Record> unshared;
  for (const auto& [key, record] : view.records) {
    if (!view.shared.contains(record.checksum())) unshared.push_back(record);
  }
  if (!unshared.empty()) co_await quorum_.write(std::move(unshared));

  Reply reply;
  reply.set_more(numbers.back() < row_count(sweep.rows()));
  const std::optional<Outcome> common = outcome_in(view.find(Kind::kOutcome, id));
  for (const uint32_t number : numbers) {
    const Hash row = row_id(id, number);
    std::optional<Outcome> outcome = outcome_in(view.find(Kind::kOutcome, row));
    if (!outcome) outcome = common;
    // Any other answer denies that there is a saved result.
    if (!outcome || outcome->kind() < Outcome::PROGRAM_FAILURE) view.require_certain(sweep.witnesses());
    JobStatus& status = *reply.add_jobs();
    status.set_id(bytes_of(row));
    *status.mutable_arguments() =
        words.rows(static_cast<int>(number - first_row_of(sweep.rows(), page))).words();
    Manifest& result = *reply.add_results();
    if (!outcome) {
      if (ledger_.has(Kind::kLease, row) && !dispatcher_.is_waiting(row)) status.set_state(RUNNING);
      if (means_held(hold_rank_in(view, row))) status.set_state(HELD);
      continue;
    }
    status.set_state(state_of(outcome->kind()));
    status.set_error(outcome->error());
    status.set_cluster_failure(outcome->kind() == Outcome::CLUSTER_FAILURE);
    result.Swap(outcome->mutable_result());
  }
  co_return reply;
}

Task<> JobService::require_room_for_rows(Hash row) {
  if (ledger_.has_ended(submission_of(row))) co_return;
  const std::optional<Outcome> failure = co_await shares_.excess_of(row);
  if (!failure) co_return;
  co_await settle(quorum_, submission_of(row), *failure);
  refuse("{}", failure->error());
}

Task<> JobService::save_rows(const SaveRows& request) {
  if (request.saves().empty()) co_return;
  const Hash sweep = submission_of(Hash::from_bytes(request.saves(0).job()));
  std::vector keys{tombstone_key(sweep), key_of(Kind::kOutcome, sweep)};
  for (const Save& save : request.saves()) {
    const Hash row = Hash::from_bytes(save.job());
    if (!is_row(row) || submission_of(row) != sweep) refuse("those are not the rows of one sweep");
    keys.push_back(key_of(Kind::kOutcome, row));
  }
  co_await require_room_for_rows(Hash::from_bytes(request.saves(0).job()));
  const View view = co_await quorum_.read(std::move(keys));
  if (view.find(Kind::kTombstone, sweep) != nullptr || view.find(Kind::kOutcome, sweep) != nullptr)
    co_return co_await quorum_.write_back(view);

  std::vector<Record> records;
  std::vector<const Save*> unusual;
  for (const Save& save : request.saves()) {
    const Hash row = Hash::from_bytes(save.job());
    const Record* last = view.find(Kind::kOutcome, row);
    if (last != nullptr && outcome_kind(*last) != Outcome::NONE) {
      records.push_back(*last);
    } else if (save.outcome().kind() < Outcome::PROGRAM_FAILURE ||
               !all_chunks(save.outcome().result()).empty() ||
               save.outcome().result().ByteSizeLong() > kMostUncheckedBytes) {
      unusual.push_back(&save);
    } else {
      records.push_back(outcome_record(row, last == nullptr ? 0 : round_of(*last), save.outcome()));
    }
  }
  if (!records.empty()) co_await quorum_.write(std::move(records));
  for (const Save* each : unusual) {
    try {
      co_await save(*each);
    } catch (const StoreError& error) {
      if (error.worth_retrying()) throw;
    }
  }
}

}  // namespace lazuli::store
