// How the disk shares are counted from the log.
#include <utility>

#include "store/services/data_records.h"
#include "store/services/disk_shares.h"
#include "store/services/job_records.h"

namespace lazuli::store {
namespace {

constexpr size_t kPageRecords = 256;
constexpr Duration kPagePause = 1ms;
constexpr Duration kBatchingDelay = 50ms;
constexpr Duration kRetryDelay = 1s;
// The key and the checksum, in the table and in its index.
constexpr uint64_t kRecordOverheadBytes = 200;

}  // namespace

Task<> DiskShares::follow() {
  while (true) {
    resting_ = Future<bool>(executor_);
    if (!co_await succeeds(read_log())) resting_.set_after(kRetryDelay, true);
    co_await resting_;
    co_await executor_.sleep(kBatchingDelay);
  }
}

Task<> DiskShares::read_log() {
  while (read_page()) co_await executor_.sleep(kPagePause);
}

bool DiskShares::read_page() {
  if (std::exchange(life_, ledger_.life()) != ledger_.life()) {
    position_ = 0;
    folders_.clear();
    users_.clear();
    unseen_.clear();
    loose_bytes_ = 0;
  }
  const std::vector<Record> page = ledger_.log(position_, kPageRecords);
  for (const Record& summary : page) {
    count(summary);
    position_ = summary.position();
  }
  return page.size() == kPageRecords;
}

// The sums wrap, so a sign of -1 takes the folder off.
void DiskShares::charge(const Folder& folder, int sign) {
  if (folder.owner == nullptr) return;
  folder.owner->second.timeline_bytes += sign * folder.timeline_bytes;
  const uint64_t bytes = sign * (folder.bytes - folder.timeline_bytes);
  const bool is_for_holders = folder.is_upload && !folder.is_named;
  if (!is_for_holders) {
    folder.owner->second.kept_bytes += bytes;
  } else if (folder.holders.empty()) {
    folder.owner->second.loose_bytes += bytes;
    loose_bytes_ += bytes;
  } else {
    for (const auto& [holder, jobs] : folder.holders)
      (holder == folder.owner ? holder->second.kept_bytes : holder->second.borrowed_bytes) += bytes;
  }
}

template <typename Change>
void DiskShares::change(Folder& folder, const Change& change) {
  charge(folder, -1);
  change(folder);
  charge(folder, 1);
}

void DiskShares::forget(const Hash& id) {
  const auto entry = folders_.extract(id);
  if (entry.empty()) return;
  const Folder& gone = entry.mapped();
  charge(gone, -1);
  for (const Hash& upload : gone.uploads) {
    const auto found = folders_.find(upload);
    if (found == folders_.end() || !found->second.holders.contains(gone.owner)) continue;
    change(found->second, [&](Folder& held) {
      if (--held.holders.at(gone.owner) == 0) held.holders.erase(gone.owner);
    });
  }
}

void DiskShares::count_uploads(const Hash& id, const JobRecord& job) {
  Account* user = account_of(job.user());
  // Another record may have replaced the first.
  if (user == nullptr || !folders_[id].uploads.empty()) return;
  std::vector<Hash> uploads;
  for (const DataVersion& data : job.data()) uploads.push_back(Hash::from_bytes(data.folder()));
  const std::optional<Hash> input = upload_of(job);
  if (input) uploads.push_back(*input);
  for (const Hash& upload : uploads) {
    change(folders_[upload], [&](Folder& held) {
      held.is_upload = true;
      ++held.holders[user];
      // An upload that came with the cluster key may have been for a user.
      if (upload == input) held.owner = user;
    });
  }
  change(folders_[id], [&](Folder& own) {
    own.owner = user;
    own.uploads = std::move(uploads);
  });
}

void DiskShares::count(const Record& summary) {
  const Kind kind = kind_of(summary.key());
  if (kind == Kind::kSnapshot) return;  // They have a quota of their own.
  // A row's records count for its sweep, but for those that are written again and again.
  if (is_row(folder_of(summary.key())) && (is_hint(kind) || kind == Kind::kHold)) return;
  const Hash id = submission_of(folder_of(summary.key()));
  if (kind == Kind::kTombstone) return forget(id);
  if (const auto job = kind == Kind::kJob ? ledger_.get_as<JobRecord>(summary.key()) : std::nullopt)
    count_uploads(id, *job);
  if (const auto data = kind == Kind::kData ? ledger_.get_as<DataVersion>(summary.key()) : std::nullopt) {
    change(folders_[Hash::from_bytes(data->folder())], [&](Folder& upload) {
      upload.is_upload = true;
      upload.is_named = summary.rank() != kDeletedData;
      if (!data->owner().empty()) upload.owner = account_of(data->owner());
    });
  }
  // It may throw, and so comes before the change.
  Account* owner = folders_[id].owner;
  if (owner == nullptr) owner = account_of(owner_named_by(summary));
  change(folders_[id], [&](Folder& folder) {
    folder.owner = owner;
    if (kind == Kind::kUpload) folder.is_upload = true;
    uint64_t bytes = summary.value_bytes() + kRecordOverheadBytes;
    if (summary.key() == key_of(kind, id)) {
      auto counted = std::ranges::find(folder.replaceable, kind, &std::pair<Kind, uint32_t>::first);
      if (counted == folder.replaceable.end()) counted = folder.replaceable.emplace(counted, kind, 0);
      bytes -= std::exchange(counted->second, bytes);
    }
    folder.bytes += bytes;
    if (kind == Kind::kTrace) folder.timeline_bytes += bytes;
  });
}

void DiskShares::on_written(const Record& summary, std::string user) {
  if (const Account* owner = user.empty() ? owner_of(folder_of(summary.key())) : nullptr) user = owner->first;
  if (user.empty() || user == kOperator) return;
  Unseen& unseen = unseen_[user];
  unseen.summaries.push_back(summary);
  unseen.bytes += summary.value_bytes();
}

uint64_t DiskShares::unseen_bytes(const std::string& user) {
  const auto found = unseen_.find(user);
  if (found == unseen_.end()) return 0;
  Unseen& unseen = found->second;
  for (; !unseen.summaries.empty() && !ledger_.lacks(unseen.summaries.front()); unseen.summaries.pop_front())
    unseen.bytes -= unseen.summaries.front().value_bytes();
  return unseen.bytes;
}

DiskShares::Account* DiskShares::account_of(const std::string& user) {
  return user.empty() ? nullptr : &*users_.try_emplace(user).first;
}

std::string DiskShares::owner_named_by(const Record& summary) {
  switch (kind_of(summary.key())) {
    case Kind::kJob:
    case Kind::kJobProposal:
      return ledger_.get_as<JobRecord>(summary.key()).value_or(JobRecord()).user();
    case Kind::kUpload: {
      const std::string user = ledger_.get_as<Upload>(summary.key()).value_or(Upload()).user();
      return user.empty() ? std::string(kOperator) : user;
    }
    case Kind::kModule:
      return ledger_.get_as<ModuleRecord>(summary.key()).value_or(ModuleRecord()).version().owner();
    default:
      return {};
  }
}

}  // namespace lazuli::store
