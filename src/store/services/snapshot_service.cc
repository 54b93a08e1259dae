#include "store/services/snapshot_service.h"

#include <algorithm>
#include <set>

#include "store/chunks.h"
#include "store/limits.h"
#include "store/records/ledger.h"
#include "store/records/merger.h"
#include "store/services/job_records.h"
#include "store/services/mending.h"
#include "store/services/remains.h"

namespace lazuli::store {
namespace {

// The ranks of two further records are when the job was first seen to have no record, and to have stopped.
constexpr uint32_t kOrphanMark = kSnapshotSlots;
constexpr uint32_t kStopMark = kOrphanMark + 1;
constexpr uint64_t kDeletedRank = INT64_MAX;
constexpr int kEpochBits = 32;

constexpr Duration kSweepInterval = 5s;
constexpr int kSweepsInAnHour = 1h / kSweepInterval;
constexpr Duration kStoppedLife = 7 * 24h;
// Snapshots take at most one part in this of what is free, and leave results this much in any case.
constexpr uint64_t kFreeParts = 4;
constexpr uint64_t kLeastFreeBytes = 2 * kReserveBytes;

Record record_of(const Hash& job, uint64_t round, const SnapshotSlot& slot) {
  return make_record(slot_key(job, round, slot.number()), slot.rank(), slot.snapshot().SerializeAsString());
}

bool is_snapshot(const Record& summary) { return summary.value_bytes() > 0; }

bool is_same_work(const JobRecord& job, const Commit& commit) {
  return job.program_hash() == program_hash(commit.program()).view() &&
         std::ranges::equal(job.arguments(), commit.arguments()) &&
         std::ranges::equal(job.data(), commit.data(), {}, &DataVersion::SerializeAsString,
                            &DataVersion::SerializeAsString) &&
         std::ranges::equal(job.feeds(), commit.feeds(), {}, &Feed::SerializeAsString,
                            &Feed::SerializeAsString) &&
         job.input().tail() == commit.input().tail() &&
         std::ranges::equal(job.input().chunks(), commit.input().chunks()) &&
         std::ranges::equal(job.input().files(), commit.input().files(), {}, &AttachedFile::SerializeAsString,
                            &AttachedFile::SerializeAsString);
}

}  // namespace

SnapshotService::SnapshotService(Executor& executor, Ledger& ledger, const Merger& merger, Quorum& quorum,
                                 DiskShares& shares, const WallClock& clock)
    : executor_(executor), ledger_(ledger), merger_(merger), quorum_(quorum), shares_(shares), clock_(clock) {
  executor_.spawn(sweep_forever());
}

Task<Reply> SnapshotService::answer(const SnapshotRequest& request) {
  const Hash job = Hash::from_bytes(request.job());
  Reply reply;
  if (request.has_commit()) co_await commit(job, request.commit());
  if (request.list()) {
    for (const SnapshotSlot& slot : co_await list_for_root(job)) reply.add_data(slot.SerializeAsString());
  }
  if (request.is_folder_unused()) reply.set_is_unused(co_await is_folder_unused(job));
  co_return reply;
}

// Otherwise another replica is asked.
void SnapshotService::require_room(uint64_t bytes) const {
  const uint64_t free_bytes = ledger_.free_bytes();
  if (free_bytes < kLeastFreeBytes || stored_bytes_ + bytes > free_bytes / kFreeParts)
    unavailable("the replicas have no room for snapshots: delete jobs that have stopped");
}

Task<> SnapshotService::commit(Hash job, SnapshotSlot slot) {
  if (slot.number() >= kSnapshotSlots || slot.rank() >= kDeletedRank) refuse("a snapshot is malformed");
  if (ledger_.has_ended(job)) reject("the job has ended");
  const auto lease = ledger_.get_as<Lease>(key_of(Kind::kLease, job));
  if (lease && lease->attempt() > slot.rank() >> kEpochBits) reject("the job has another root");
  Record record = record_of(job, co_await read_round(quorum_, job), slot);
  require_room(record.value().size());
  co_await quorum_.write(std::move(record));
}

Task<SnapshotService::Slots> SnapshotService::list(Hash job, bool must_be_sure) {
  Slots slots;
  bool is_sure = true;
  const uint64_t round = co_await read_round(quorum_, job);
  for (uint32_t number = 0; number < kSnapshotSlots; ++number) {
    const View view = co_await quorum_.read_from_all({slot_key(job, round, number)});
    const auto found = view.records.find(slot_key(job, round, number));
    // No merge makes up for one that a replica had no room for.
    if (found == view.records.end() && view.answers.size() < kReplicas) is_sure = false;
    SnapshotSlot slot;
    if (found == view.records.end() || found->second.value().empty() ||
        !slot.mutable_snapshot()->ParseFromString(found->second.value()))
      continue;
    if (co_await has_lost_chunks(quorum_, slot.snapshot().output())) continue;
    slot.set_number(number);
    slot.set_rank(found->second.rank());
    slots.push_back(std::move(slot));
  }
  if (slots.empty() && must_be_sure && !is_sure)
    unavailable("only the replica that is away can say whether job {} has a snapshot", job.hex());
  std::ranges::sort(slots, std::greater{}, &SnapshotSlot::rank);
  co_return slots;
}

Task<SnapshotService::Slots> SnapshotService::list_for_root(Hash job) {
  if (Slots slots = co_await list(job); !slots.empty()) co_return slots;
  const std::string resumed = (co_await fetch_record(quorum_, job)).value_or(JobRecord()).resumes();
  if (resumed.empty()) co_return Slots();
  Slots bequest = co_await list(Hash::from_bytes(resumed));
  if (!co_await bequeath(std::move(bequest), job)) unavailable("the job's output is still being copied");
  co_return co_await list(job);
}

Task<SnapshotService::Slots> SnapshotService::bequest_for(std::string user, const Commit& commit) {
  const Hash job = Hash::from_bytes(commit.resumes());
  const JobView made = co_await read_job(quorum_, job_id(user, commit));
  if (made.deleted || made.outcome || (made.job && made.job->resumes() != job.view())) co_return Slots();
  // An earlier try may have been cut short.
  if (made.job) {
    const Slots inherited = co_await list(job_id(user, commit));
    co_return co_await list(job, /*must_be_sure=*/inherited.empty());
  }

  const JobView seen = co_await read_job(quorum_, job);
  if (!seen.deleted) seen.view.require_certain(seen.job.value_or(JobRecord()).witnesses());
  if (!seen.job || seen.job->user() != user) reject("{}", no_such_job_message(job.hex()));
  if (!seen.outcome) reject("job {} has not stopped: cancel it first", job.hex());
  if (commit.has_rows() || !is_same_work(co_await own_record(quorum_, job, *seen.job), commit))
    refuse("a job can resume only one with the same program and input");
  Slots slots;
  if (seen.outcome->kind() < Outcome::PROGRAM_FAILURE) slots = co_await list(job, /*must_be_sure=*/true);
  if (slots.empty()) reject("job {} has no snapshot to go on from", job.hex());
  co_await shares_.require_room_for_copy(user, stored_bytes_of(slots.front().snapshot().output()));
  uint64_t bytes = 0;
  for (const SnapshotSlot& slot : slots) bytes += slot.ByteSizeLong();
  require_room(bytes);
  // Many may come before the next sweep.
  stored_bytes_ += bytes;
  has_changed_ = true;
  co_return slots;
}

Task<bool> SnapshotService::bequeath(Slots bequest, Hash heir) {
  const uint64_t round = co_await read_round(quorum_, heir);
  for (uint64_t rank = bequest.size(); SnapshotSlot & slot : bequest) {
    slot.set_rank(rank--);
    slot.mutable_snapshot()->clear_troubles();
    Manifest& output = *slot.mutable_snapshot()->mutable_output();
    if (!all_chunks(output).empty()) {
      const Mended copied = co_await mend_chunks(quorum_, output, heir, Hash::from_bytes(output.folder()));
      if (copied == Mended::kPartly) co_return false;
      if (copied == Mended::kLost) continue;
    }
    output.set_folder(bytes_of(heir));
    co_await quorum_.write(record_of(heir, round, slot));
  }
  co_return true;
}

// Only on evidence, since this replica may lack records.
Task<bool> SnapshotService::is_folder_unused(Hash job) {
  const auto names_it = [&](const Record& summary) {
    if (!is_snapshot(summary)) return false;
    if (summary.rank() >> kEpochBits != 0) return folder_of(summary.key()) == job;
    return ledger_.get_as<Snapshot>(summary.key()).value_or(Snapshot()).folder() == job.view();
  };
  // Mostly the job is running, which its own records show.
  if (std::ranges::any_of(ledger_.scan(key_of(Kind::kSnapshot, job)), names_it) ||
      std::ranges::any_of(ledger_.scan(prefix_of(Kind::kSnapshot)), names_it))
    co_return false;
  // A restore of the replicas has undone it, and another may yet bring it back.
  if (merger_.merged() && !ledger_.has_ended(job) && !ledger_.has(Kind::kJob, submission_of(job)) &&
      !co_await fetch_record(quorum_, job))
    co_return co_await has_outlived(slot_key(job, 0, kOrphanMark));
  if (!merger_.merged() || !ledger_.has_ended(job))
    unavailable("this replica cannot tell whether the job has ended");
  co_return true;
}

// It makes the mark if there is none.
Task<bool> SnapshotService::has_outlived(std::string key) {
  const std::optional<Record> mark = ledger_.summary(key);
  if (mark && clock_.unix_ms() < mark->rank() + kStoppedLife / 1ms) co_return false;
  const View view = co_await quorum_.read({});
  if (!mark) co_await quorum_.write(make_record(key, latest_clock(view), {}));
  co_return mark.has_value() && earliest_clock(view) >= mark->rank() + kStoppedLife / 1ms;
}

void SnapshotService::on_stored(const Record& record) {
  const Kind kind = kind_of(record.key());
  has_changed_ =
      has_changed_ || kind == Kind::kSnapshot || kind == Kind::kOutcome || kind == Kind::kTombstone;
}

Task<> SnapshotService::sweep_forever() {
  for (int round = 1;; ++round) {
    co_await executor_.sleep(kSweepInterval);
    if (!merger_.merged() || (!has_changed_ && round % kSweepsInAnHour != 0)) continue;
    has_changed_ = false;
    if (!co_await succeeds(sweep())) has_changed_ = true;
  }
}

Task<> SnapshotService::sweep() {
  std::set<Hash> jobs;
  stored_bytes_ = 0;
  for (const Record& summary : ledger_.scan(prefix_of(Kind::kSnapshot))) {
    stored_bytes_ += summary.value_bytes();
    if (is_snapshot(summary)) jobs.insert(folder_of(summary.key()));
  }
  for (const Hash& job : jobs) {
    if (!co_await succeeds(sweep_job(job))) has_changed_ = true;
  }
}

// A job that has no record was to resume another under an earlier release, and was never made.
Task<> SnapshotService::sweep_job(Hash job) {
  const Outcome::Kind outcome = ledger_.outcome_of(job);
  const uint64_t round = round_of(ledger_.summary(key_of(Kind::kOutcome, job)).value_or(Record()));
  if (outcome == Outcome::NONE) {
    if (ledger_.has(Kind::kJob, submission_of(job))) co_return;
    if (co_await fetch_record(quorum_, job)) co_return;
  }
  if (outcome < Outcome::PROGRAM_FAILURE &&
      !co_await has_outlived(slot_key(job, round, outcome == Outcome::NONE ? kOrphanMark : kStopMark)))
    co_return;
  std::vector<Record> blanks;
  for (uint64_t ended = 0; ended <= round; ++ended) {
    for (uint32_t number = 0; number < kSnapshotSlots; ++number)
      blanks.push_back(make_record(slot_key(job, ended, number), kDeletedRank, {}));
  }
  co_await ledger_.store(std::move(blanks));
}

}  // namespace lazuli::store
