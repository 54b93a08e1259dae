#include "store/services/disk_shares.h"

#include <utility>

namespace lazuli::store {
namespace {

// A disk that another program is filling or emptying passes through every amount of room.
constexpr Duration kSettlingTime = 3s;
constexpr Duration kWatchInterval = 250ms;
constexpr std::string_view kAdvice = "delete old jobs or data";

uint64_t kib_in(uint64_t bytes) { return (bytes + 1023) >> 10; }

}  // namespace

DiskShares::DiskShares(Executor& executor, Ledger& ledger, Merger& merger, Quorum& quorum,
                       Allowances& allowances)
    : executor_(executor),
      ledger_(ledger),
      merger_(merger),
      quorum_(quorum),
      allowances_(allowances),
      resting_(executor) {
  executor_.spawn(follow());
}

// See Note [Final steps]. A check that passes costs no message. Catching up leaves out chunks, which can only
// make the count too low.
Task<> DiskShares::judge(std::function<void()> check) {
  read_page();
  try {
    check();
    co_return;
  } catch (const StoreError& error) {
    if (error.worth_retrying()) throw;
  }
  const uint64_t life = ledger_.life();
  if (!co_await merger_.catch_up()) throw_uncertain();
  // A change of the quota that failed may be here alone.
  if (!co_await succeeds(quorum_.write_back(ledger_.scan(prefix_of(Kind::kAllowance))))) throw_uncertain();
  co_await read_log();
  allowances_.read_again();
  if (life != ledger_.life()) throw_uncertain();
  check();
}

Task<std::optional<Outcome>> DiskShares::failure_of(std::function<void()> check) {
  try {
    co_await judge(std::move(check));
    co_return std::nullopt;
  } catch (const StoreError& error) {
    if (error.worth_retrying()) throw;
    Outcome failure;
    failure.set_kind(Outcome::CLUSTER_FAILURE);
    failure.set_error(fmt::format("{}: {}", kOutOfDiskMessage, error.what()));
    co_return failure;
  }
}

Task<> DiskShares::require_room(std::string user) {
  co_await judge([&] { check_user(user, 0); });
}

Task<> DiskShares::require_room_for_upload(std::string user, Hash upload, uint64_t bytes) {
  if (!user.empty()) require_counts(user);
  bytes = std::min<uint64_t>(bytes, kMaxInputBytes + kMaxRowsBytes);
  co_await judge([&] {
    const auto begun = folders_.find(upload);
    check_user(user, bytes - std::min(bytes, begun == folders_.end() ? 0 : begun->second.bytes));
  });
  const auto account = users_.find(user);
  require_seen(user, account == users_.end() ? 0 : account->second.all_bytes());
}

Task<> DiskShares::require_room_for_copy(std::string user, uint64_t bytes) {
  if (bytes > 0) require_counts(user);
  if (merger_.free_bytes(UINT64_MAX) < kReserveBytes + bytes) unavailable("{}", kFullMessage);
  co_await judge([&] { check_user(user, bytes); });
}

Task<std::optional<Outcome>> DiskShares::excess_of(Hash job) {
  return failure_of([this, job] { check_job(job); });
}

Task<std::optional<Outcome>> DiskShares::excess_over_quota(Hash job, uint64_t more_bytes) {
  return failure_of([this, job, more_bytes] {
    const Account* owner = owner_of(job);
    if (owner == nullptr || !allowances_.quota_of(owner->first)) return;
    const std::optional<std::string> excess = excess_of_kept(*owner, more_bytes);
    if (!excess) return;
    check_job(job);
    refuse("{}: {}", *excess, kAdvice);
  });
}

bool DiskShares::has_room_for_timeline(const Hash& job, uint64_t bytes) {
  read_page();
  const Account* owner = owner_of(job);
  if (owner == nullptr) return true;
  const uint64_t most_bytes =
      std::max(owner->second.all_bytes() + bytes, 2 * (owner->second.timeline_bytes + bytes));
  return !excess(owner->first, most_bytes, 0, merger_.free_bytes(UINT64_MAX));
}

void DiskShares::check_user(const std::string& user, uint64_t more_bytes) const {
  if (user.empty()) return;
  const auto found = users_.find(user);
  const Charges charges = found == users_.end() ? Charges() : found->second;
  const uint64_t free_bytes = merger_.free_bytes(UINT64_MAX);
  const std::optional<std::string> over = excess(user, charges.all_bytes(), more_bytes, free_bytes);
  if (!over) return;
  const uint64_t freed_bytes = std::min(charges.all_bytes(), UINT64_MAX - free_bytes);
  if (excess(user, 0, more_bytes, free_bytes + freed_bytes))
    refuse("{}: no deletion would make room for that, so ask the operator for more", *over);
  std::string advice(kAdvice);
  if (charges.borrowed_bytes > 0) {
    advice +=
        fmt::format(". {} KiB is deleted data of other users, which goes with the jobs that have read it",
                    kib_in(charges.borrowed_bytes));
  }
  if (charges.loose_bytes > 0) {
    advice += fmt::format(". {} KiB is in unfinished uploads, which `lazuli prune --uploads` deletes",
                          kib_in(charges.loose_bytes));
  }
  refuse("{}: {}", *over, advice);
}

void DiskShares::check_job(const Hash& job) {
  // However small their results are, rows would use up the reserve.
  if (is_row(job) && are_disks_full()) unavailable("{}", kFullMessage);
  const Account* owner = owner_of(job);
  require_counts(owner != nullptr ? owner->first : "");
  if (owner == nullptr) return;
  const std::optional<std::string> excess = excess_of_kept(*owner);
  if (!excess) return require_passing_room(*owner);
  if (!allowances_.quota_of(owner->first)) {
    if (are_disks_full()) unavailable("{}", kFullMessage);
    const auto [over, is_new] = over_share_since_.try_emplace(owner->first, executor_.now());
    if (is_new) executor_.spawn(watch(owner->first));
    if (executor_.now() < over->second + kSettlingTime) unavailable("{}", kFullMessage);
  }
  refuse("{}: {}", *excess, kAdvice);
}

// Unfinished uploads fail no job. But while they take room, the job could fill the disks, and so it waits.
void DiskShares::require_passing_room(const Account& owner) {
  const auto& [user, charges] = owner;
  require_seen(user, charges.kept_bytes);
  if (loose_bytes_ == 0 || allowances_.quota_of(user)) return;
  const uint64_t bytes = charges.kept_bytes + charges.loose_bytes;
  if (excess(user, bytes, 0, merger_.free_bytes(UINT64_MAX)) &&
      excess(user, bytes, 0, merger_.most_free_bytes()))
    unavailable("unfinished uploads take the room that its result needs: run `lazuli prune --uploads`");
}

void DiskShares::require_seen(const std::string& user, uint64_t counted_bytes) {
  const uint64_t bytes = unseen_bytes(user);
  if (bytes > 0 && excess(user, counted_bytes, bytes, merger_.free_bytes(UINT64_MAX)))
    unavailable("{}", kLagMessage);
}

const DiskShares::Account* DiskShares::owner_of(const Hash& job) const {
  const auto found = folders_.find(submission_of(job));
  return found == folders_.end() ? nullptr : found->second.owner;
}

// The next try may go to another replica, so it is no use waiting for that.
Task<> DiskShares::watch(std::string user) {
  const auto is_over = [&] {
    const auto account = users_.find(user);
    return account != users_.end() && excess_of_kept(*account) && !are_disks_full();
  };
  while (is_over()) co_await executor_.sleep(kWatchInterval);
  over_share_since_.erase(user);
}

void DiskShares::require_counts(const std::string& user) const {
  if (user != kOperator && ledger_.room() != Room::kPlenty) unavailable("{}", kFullMessage);
}

bool DiskShares::are_disks_full() const { return merger_.free_bytes(0) < kReserveBytes; }

// A failure is final, so it must hold whatever room is yet to come back.
std::optional<std::string> DiskShares::excess_of_kept(const Account& account, uint64_t more_bytes) const {
  const auto over = [&](uint64_t free_bytes) {
    return excess(account.first, account.second.kept_bytes, more_bytes, free_bytes);
  };
  // The closer count reads a folder.
  if (!over(merger_.free_bytes(UINT64_MAX))) return std::nullopt;
  return over(std::min(merger_.most_free_bytes(), UINT64_MAX - loose_bytes_) + loose_bytes_);
}

// How the user is over their quota or their share, if they are.
std::optional<std::string> DiskShares::excess(const std::string& user, uint64_t bytes, uint64_t more_bytes,
                                              uint64_t free_bytes) const {
  const std::string_view keeps = more_bytes == 0 ? "keeps" : "would keep";
  bytes += more_bytes;
  if (const std::optional<uint64_t> quota_bytes = allowances_.quota_of(user)) {
    if (bytes <= *quota_bytes) return std::nullopt;
    return fmt::format("{} {} {} KiB in the store, and has a quota of {} KiB", user, keeps, kib_in(bytes),
                       *quota_bytes >> 10);
  }
  free_bytes -= std::min(free_bytes, more_bytes);
  if (user == kOperator || bytes <= kReserveBytes || bytes <= free_bytes) return std::nullopt;
  return fmt::format("{} {} {} MiB in the store, and no user may keep more than is free, which is {} MiB",
                     user, keeps, bytes >> 20, free_bytes >> 20);
}

std::map<std::string, uint64_t> DiskShares::bytes_by_user() const {
  std::map<std::string, uint64_t> bytes;
  for (const auto& [user, charges] : users_) bytes[user] = charges.all_bytes();
  return bytes;
}

}  // namespace lazuli::store
