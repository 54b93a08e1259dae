#include "store/services/disk_shares.h"

#include <utility>

#include "store/services/job_records.h"

namespace lazuli::store {
namespace {

constexpr size_t kPageRecords = 256;
constexpr Duration kPagePause = 1ms;
constexpr Duration kBatchingDelay = 50ms;
constexpr Duration kRetryDelay = 1s;
// A disk that another program is filling or emptying passes through every amount of room.
constexpr Duration kSettlingTime = 3s;
constexpr Duration kWatchInterval = 250ms;
// The key and the checksum, in the table and in its index.
constexpr uint64_t kRecordOverheadBytes = 200;

std::optional<Outcome> failure_of(const std::function<void()>& check) {
  try {
    check();
    return std::nullopt;
  } catch (const StoreError& error) {
    if (error.worth_retrying()) throw;
    Outcome failure;
    failure.set_kind(Outcome::CLUSTER_FAILURE);
    failure.set_error(fmt::format("{}: {}", kOutOfDiskMessage, error.what()));
    return failure;
  }
}

}  // namespace

DiskShares::DiskShares(Executor& executor, Ledger& ledger, const Merger& merger, Allowances& allowances)
    : executor_(executor), ledger_(ledger), merger_(merger), allowances_(allowances), resting_(executor) {
  executor_.spawn(follow());
}

void DiskShares::require_room(const std::string& user) {
  read_page();
  if (const auto found = users_.find(user); found != users_.end()) check(*found);
}

void DiskShares::require_room_for_chunk(const std::string& user) {
  if (!user.empty()) require_counts(user);
  require_room(user);
}

void DiskShares::require_room_for_copy(const std::string& user, uint64_t bytes) {
  if (bytes > 0) require_counts(user);
  if (merger_.free_bytes(UINT64_MAX) < kReserveBytes + bytes) unavailable("{}", kFullMessage);
  read_page();
  if (const auto found = users_.find(user); found != users_.end()) check(*found, bytes);
}

const DiskShares::Account* DiskShares::owner_of(const Hash& job) const {
  const auto found = folders_.find(submission_of(job));
  return found == folders_.end() ? nullptr : found->second.owner;
}

void DiskShares::require_room_for_job(const Hash& job) {
  read_page();
  // However small their results are, rows would use up the reserve.
  if (is_row(job) && are_disks_full()) unavailable("{}", kFullMessage);
  const Account* found = owner_of(job);
  require_counts(found != nullptr ? found->first : "");
  if (found == nullptr) return;
  const Account& owner = *found;
  if (is_within_share(owner)) return;
  if (allowances_.quota_of(owner.first)) check(owner);
  if (are_disks_full()) unavailable("{}", kFullMessage);
  const auto [over, is_new] = over_share_since_.try_emplace(owner.first, executor_.now());
  if (is_new) executor_.spawn(watch(owner.first));
  if (executor_.now() < over->second + kSettlingTime) unavailable("{}", kFullMessage);
  check(owner);
}

std::optional<Outcome> DiskShares::excess_of(const Hash& job) {
  return failure_of([&] { require_room_for_job(job); });
}

std::optional<Outcome> DiskShares::excess_over_quota(const Hash& job, uint64_t more_bytes) {
  read_page();
  const Account* owner = owner_of(job);
  if (owner == nullptr || !allowances_.quota_of(owner->first) || is_within_share(*owner, more_bytes))
    return std::nullopt;
  return failure_of([&] {
    require_room_for_job(job);
    check(*owner, more_bytes);
  });
}

// The next try may go to another replica, so it is no use waiting for that.
Task<> DiskShares::watch(std::string user) {
  const auto is_over = [&] {
    const auto account = users_.find(user);
    return account != users_.end() && !is_within_share(*account) && !are_disks_full();
  };
  while (is_over()) co_await executor_.sleep(kWatchInterval);
  over_share_since_.erase(user);
}

void DiskShares::require_counts(const std::string& user) const {
  if (user != kOperator && ledger_.room() != Room::kPlenty) unavailable("{}", kFullMessage);
}

bool DiskShares::are_disks_full() const { return merger_.free_bytes(0) < kReserveBytes; }

// A refusal is final, so it must hold whatever room an absent peer has.
uint64_t DiskShares::free_bytes(uint64_t more_bytes) const {
  return merger_.free_bytes(UINT64_MAX) - more_bytes;
}

bool DiskShares::is_within_share(const Account& account, uint64_t more_bytes) const {
  const uint64_t bytes = account.second + more_bytes;
  if (const std::optional<uint64_t> quota_bytes = allowances_.quota_of(account.first))
    return bytes <= *quota_bytes;
  return account.first == kOperator || bytes <= kReserveBytes || bytes <= free_bytes(more_bytes);
}

void DiskShares::check(const Account& account, uint64_t more_bytes) const {
  if (is_within_share(account, more_bytes)) return;
  if (const std::optional<uint64_t> quota_bytes = allowances_.quota_of(account.first)) {
    refuse("{} {} {} KiB in the store, and has a quota of {} KiB: delete old jobs or data", account.first,
           more_bytes == 0 ? "keeps" : "would keep", (account.second + more_bytes + 1023) >> 10,
           *quota_bytes >> 10);
  }
  refuse(
      "{} {} {} MiB in the store, and no user may keep more than is free, which is {} MiB: delete old "
      "jobs or data",
      account.first, more_bytes == 0 ? "keeps" : "would keep", (account.second + more_bytes) >> 20,
      free_bytes(more_bytes) >> 20);
}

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
  }
  const std::vector<Record> page = ledger_.log(position_, kPageRecords);
  for (const Record& summary : page) {
    count(summary);
    position_ = summary.position();
  }
  return page.size() == kPageRecords;
}

void DiskShares::count(const Record& summary) {
  if (kind_of(summary.key()) == Kind::kSnapshot) return;  // They have a quota of their own.
  // A row's records count for its sweep, but for those that are written again and again.
  if (is_row(folder_of(summary.key())) &&
      (is_hint(kind_of(summary.key())) || kind_of(summary.key()) == Kind::kHold))
    return;
  const Hash id = submission_of(folder_of(summary.key()));
  if (kind_of(summary.key()) == Kind::kTombstone) {
    const auto gone = folders_.extract(id);
    if (!gone.empty() && gone.mapped().owner != nullptr) gone.mapped().owner->second -= gone.mapped().bytes;
    return;
  }
  // An upload that came with the cluster key may have been for a user.
  if (kind_of(summary.key()) == Kind::kJob) {
    const auto job = ledger_.get_as<JobRecord>(summary.key());
    if (const std::optional<Hash> upload = job ? upload_of(*job) : std::nullopt)
      set_owner(folders_[*upload], job->user());
  }
  if (kind_of(summary.key()) == Kind::kData) {
    const auto data = ledger_.get_as<DataVersion>(summary.key());
    if (data) set_owner(folders_[Hash::from_bytes(data->folder())], data->owner());
  }
  Folder& folder = folders_[id];
  if (folder.owner == nullptr) set_owner(folder, owner_named_by(summary));
  const uint64_t bytes = summary.value_bytes() + kRecordOverheadBytes;
  uint64_t replaced_bytes = 0;
  if (const Kind kind = kind_of(summary.key()); summary.key() == key_of(kind, id)) {
    auto counted = std::ranges::find(folder.replaceable, kind, &std::pair<Kind, uint32_t>::first);
    if (counted == folder.replaceable.end()) counted = folder.replaceable.emplace(counted, kind, 0);
    replaced_bytes = std::exchange(counted->second, bytes);
  }
  folder.bytes += bytes - replaced_bytes;
  if (folder.owner != nullptr) folder.owner->second += bytes - replaced_bytes;
}

void DiskShares::set_owner(Folder& folder, const std::string& user) {
  if (user.empty()) return;
  if (folder.owner != nullptr) folder.owner->second -= folder.bytes;
  folder.owner = &*users_.try_emplace(user).first;
  folder.owner->second += folder.bytes;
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
