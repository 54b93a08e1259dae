#include "store/services/job_index.h"

#include <utility>

namespace lazuli::store {
namespace {

constexpr size_t kPageRecords = 256;
constexpr Duration kPagePause = 100us;
constexpr Duration kBatchingDelay = 50ms;
constexpr Duration kRetryDelay = 1s;

}  // namespace

RowCounts JobIndex::Entry::row_counts() const {
  auto by_kind = tally ? tally->by_kind : Tally().by_kind;
  uint32_t rest = rows;
  for (const uint32_t count : by_kind) rest -= std::min(rest, count);
  by_kind.at(outcome) += rest;
  RowCounts counts;
  counts.set_total(rows);
  counts.set_saved(by_kind[Outcome::SAVED]);
  counts.set_failed(by_kind[Outcome::PROGRAM_FAILURE] + by_kind[Outcome::CLUSTER_FAILURE]);
  counts.set_cancelled(by_kind[Outcome::CANCELLED]);
  return counts;
}

std::optional<JobState> JobIndex::Entry::final_state() const {
  const std::optional<JobState> own =
      outcome == Outcome::NONE ? std::nullopt : std::optional(state_of(outcome));
  if (rows == 0) return own;
  const RowCounts counts = row_counts();
  if (counts.saved() == rows) return SAVED;
  // A cancellation that has cancelled no row came after the end, however late it was stored.
  if (own && (own != CANCELLED || counts.cancelled() > (tally ? tally->cancelled_alone : 0))) return own;
  if (counts.saved() + counts.failed() + counts.cancelled() < rows) return std::nullopt;
  return counts.failed() > 0 ? FAILED : CANCELLED;
}

JobIndex::JobIndex(Executor& executor, Ledger& ledger, Quorum& quorum)
    : executor_(executor), ledger_(ledger), keys_(executor, ledger, quorum), resting_(executor) {
  executor_.spawn(follow());
}

Task<> JobIndex::follow() {
  while (true) {
    resting_ = Future<bool>(executor_);
    if (!co_await succeeds(update())) resting_.set_after(kRetryDelay, true);
    co_await resting_;
    co_await executor_.sleep(kBatchingDelay);
  }
}

Task<> JobIndex::update() {
  while (read_page()) co_await executor_.sleep(kPagePause);
}

bool JobIndex::read_page() {
  if (std::exchange(life_, ledger_.life()) != ledger_.life()) {
    position_ = 0;
    entries_.clear();
    by_time_.clear();
    users_.clear();
    keys_.clear();
  }
  const std::vector<Record> page = ledger_.log(position_, kPageRecords);
  for (const Record& summary : page) {
    note(summary);
    position_ = summary.position();
  }
  // A read may have moved the log on.
  return !ledger_.log(position_, 1).empty();
}

void JobIndex::note(const Record& summary) {
  const Kind kind = kind_of(summary.key());
  if (kind != Kind::kJob && kind != Kind::kOutcome && kind != Kind::kTombstone) return;
  const std::optional<Record> record = ledger_.get(summary.key());
  if (!record) return;
  const Hash id = folder_of(summary.key());
  if (kind == Kind::kOutcome) {
    const auto outcome = outcome_in(&*record).value_or(Outcome());
    Entry& entry = entries_[submission_of(id)];
    if (is_row(id)) return note_row(entry, row_number(id), outcome);
    entry.outcome = outcome_kind(*record);
    if (!is_sweep(id)) entry.cpu_seconds = cpu_seconds_of_all_runs(outcome.stats());
    return;
  }
  const auto job = decode<JobRecord>(record->value());
  keys_.note(kind, id, job);
  Entry& entry = entries_[id];
  by_time_.erase({entry.submitted_unix_ms, id});
  if (kind == Kind::kJob) {
    entry.user = &users_.try_emplace(job.user()).first->first;
    entry.label = job.label();
    entry.submitted_unix_ms = job.submitted_unix_ms();
    entry.rows = row_count(job.rows());
    by_time_.emplace(entry.submitted_unix_ms, id);
    return;
  }
  // Of a deleted job it keeps only what it has counted, since another tombstone may replace this one. An
  // upload's names no user.
  const Entry counted = std::exchange(entry, {});
  if (job.user().empty() && !counted.is_deleted) {
    entries_.erase(id);
    return;
  }
  entry = {.cpu_seconds = job.cpu_seconds(), .is_deleted = true};
  if (job.user().empty()) return;
  Usage::Account& account = users_[job.user()];
  if (!counted.is_deleted) account.set_jobs(account.jobs() + 1);
  account.set_cpu_seconds(account.cpu_seconds() + job.cpu_seconds() -
                          (counted.is_deleted ? counted.cpu_seconds : 0));
}

void JobIndex::note_row(Entry& sweep, uint32_t number, const Outcome& outcome) {
  if (number > kMaxRows) return;
  if (!sweep.tally) sweep.tally = std::make_unique<Tally>();
  Tally& tally = *sweep.tally;
  if (tally.rows.size() < number) tally.rows.resize(number);
  const Tally::Row row{static_cast<float>(cpu_seconds_of_all_runs(outcome.stats())),
                       static_cast<uint8_t>(outcome.kind()),
                       tally.rows[number - 1].was_saved || outcome.kind() == Outcome::SAVED,
                       outcome.kind() == Outcome::CANCELLED && outcome.error() == kCancelledAloneMessage};
  const Tally::Row before = std::exchange(tally.rows[number - 1], row);
  if (before.kind != Outcome::NONE) --tally.by_kind.at(before.kind);
  if (row.kind != Outcome::NONE) ++tally.by_kind.at(row.kind);
  if (before.was_cancelled_alone) --tally.cancelled_alone;
  if (row.was_cancelled_alone) ++tally.cancelled_alone;
  if (!before.was_saved) tally.result_bytes += outcome.result().size_bytes();
  sweep.cpu_seconds += row.cpu_seconds - before.cpu_seconds;
}

const JobIndex::Entry* JobIndex::find(const Hash& id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() || found->second.user == nullptr ? nullptr : &found->second;
}

void JobIndex::visit_before(const Place& place,
                            const std::function<bool(const Place&, const Entry&)>& visit) const {
  for (auto next = by_time_.lower_bound(place); next != by_time_.begin();) {
    --next;
    if (!visit(*next, entries_.at(next->second))) return;
  }
}

}  // namespace lazuli::store
