#include "store/services/key_index.h"

#include <algorithm>
#include <utility>

namespace lazuli::store {
namespace {

constexpr size_t kPageRecords = 1024;
constexpr size_t kPageBytes = size_t{4} << 20;
constexpr Duration kPagePause = 1ms;
// Up to release 0.3.0 a serial was a time in milliseconds, and they only grow. Later ones begin far lower.
constexpr uint64_t kLeastOldSerial = uint64_t{1} << 36;

// Returns nothing if the job's program is gone, since its id can then not be worked out.
Task<std::optional<Commit>> commit_of(Quorum& quorum, const JobRecord& job) {
  Commit commit;
  try {
    *commit.mutable_program() = decode<Program>(co_await read_program(quorum, job));
  } catch (const StoreError& error) {
    if (error.worth_retrying()) throw;
    co_return std::nullopt;
  }
  *commit.mutable_arguments() = job.arguments();
  *commit.mutable_input() = job.input();
  co_return commit;
}

}  // namespace

void KeyIndex::add(const std::string& key, const Hash& id) {
  keyless_.erase(id);
  if (key.empty()) return;
  std::vector<Hash>& ids = jobs_[key];
  if (std::ranges::find(ids, id) == ids.end()) ids.push_back(id);
}

void KeyIndex::note_tombstone(const Hash& id, const JobRecord& remains) {
  if (remains.is_upload()) return;
  if (remains.user().empty()) empty_tombstones_.insert(id);
  if (!remains.user().empty() && remains.key().empty()) users_of_keyless_.insert(remains.user());
  if (!remains.has_input()) return;
  const Hash upload = Hash::from_bytes(remains.input().folder());
  const std::optional<Record> summary = ledger_.summary(key_of(Kind::kTombstone, upload));
  if (summary && summary->value_bytes() == 0) uploads_.insert(upload);
}

bool KeyIndex::has_forgotten_keys(const net::Identity& asker) const {
  const bool has_unknown_users = !std::ranges::includes(uploads_, empty_tombstones_);
  if (asker.is_member()) return has_unknown_users || !users_of_keyless_.empty();
  return (has_unknown_users && asker.serial >= kLeastOldSerial) || users_of_keyless_.contains(asker.user);
}

void KeyIndex::clear() {
  jobs_.clear();
  keyless_.clear();
  users_of_keyless_.clear();
  empty_tombstones_.clear();
  uploads_.clear();
}

void KeyIndex::note(Kind kind, const Hash& id, const JobRecord& job) {
  add(job.key(), id);
  if (kind == Kind::kJob && job.key().empty()) keyless_[id] = job.user();
  if (kind == Kind::kTombstone) note_tombstone(id, job);
}

Task<> KeyIndex::try_on_keyless(const net::Identity& asker, const std::string& key) {
  std::vector<Hash> ids;
  for (const auto& [id, user] : keyless_) {
    if (asker.is_member() || user == asker.user) ids.push_back(id);
  }
  size_t bytes = 0;
  for (const Hash& id : ids) {
    const std::optional<Record> record = ledger_.get(key_of(Kind::kJob, id));
    if (!record) continue;
    auto job = decode<JobRecord>(record->value());
    std::optional<Commit> commit = co_await commit_of(quorum_, job);
    if (!commit) continue;
    commit->set_key(key);
    if (job_id(job.user(), *commit) == id) {
      add(key, id);
      job.set_key(key);
      // The look-up must work on full disks too.
      co_await succeeds(
          quorum_.write(make_record(record->key(), record->rank() + 1, job.SerializeAsString())));
    }
    bytes += commit->ByteSizeLong() + kPageBytes / kPageRecords;
    if (bytes < kPageBytes) continue;
    bytes = 0;
    co_await executor_.sleep(kPagePause);
  }
}

Task<std::vector<Record>> KeyIndex::find(const net::Identity& asker, std::string key) {
  const uint64_t life = ledger_.life();
  co_await try_on_keyless(asker, key);
  if (life != ledger_.life()) unavailable("a replica's disk is damaged");
  std::vector<Record> summaries;
  if (!jobs_.contains(key)) co_return summaries;
  for (const Hash& id : jobs_.at(key)) {
    std::optional<Record> summary = ledger_.summary(key_of(Kind::kJob, id));
    if (!summary) summary = ledger_.summary(key_of(Kind::kTombstone, id));
    if (summary) summaries.push_back(std::move(*summary));
  }
  co_return summaries;
}

}  // namespace lazuli::store
