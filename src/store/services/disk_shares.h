// Counts the bytes that each user keeps in the store, and refuses more to one who holds more than is still
// free. So one user can take half of the disks, and n users who all try get a part in n + 1 each. One thread.
// A quota from the operator takes the place of that rule.
//
// A user is charged only for what they can free. All of it can refuse them more, but only the first kind can
// fail a job:
//
//     kept       their jobs, pushes and data, with deleted data of theirs that their own jobs have
//     timelines  which nobody has asked for, and which are dropped where room is short
//     loose      their uploads that no job or name has
//     borrowed   others' deleted data that their jobs have
//
// The counts follow this replica's log, and are made again in each life, in the background. A replica that
// is short of room leaves chunks out, and so cannot count them. It sends whoever brings one to its peers.
// So does one whose disk lags, once the chunks that it has passed on could put their user over the limit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <string>

#include "store/records/quorum.h"
#include "store/services/allowances.h"

namespace lazuli::store {

inline constexpr std::string_view kLagMessage = "a replica's disk is too far behind to count what is stored";

inline Record summary_of(const Record& record) {
  Record summary;
  summary.set_key(record.key());
  summary.set_rank(record.rank());
  summary.set_checksum(record.checksum());
  summary.set_value_bytes(record.value().size());
  return summary;
}

class DiskShares {
 public:
  DiskShares(Executor& executor, Ledger& ledger, Merger& merger, Quorum& quorum, Allowances& allowances);

  // Throws StoreError: kRefused if there is no room, or kUnavailable if this replica cannot tell.
  Task<> require_room(std::string user);
  // Likewise, as if the upload already had that size.
  Task<> require_room_for_upload(std::string user, Hash upload, uint64_t bytes);
  // Likewise, as if that much more had been stored for the user.
  Task<> require_room_for_copy(std::string user, uint64_t bytes);
  // The job's outcome, if its owner has no room. But full disks take nobody's result, whoever has filled
  // them, and give no measure of a share. It then throws kUnavailable, so that the result waits. So it does
  // until the owner has been over the share for some seconds.
  Task<std::optional<Outcome>> excess_of(Hash job);
  // The same, but only for a quota. Several chunks are checked before any is counted, so a result needs this
  // too. `more_bytes` are about to be stored.
  Task<std::optional<Outcome>> excess_over_quota(Hash job, uint64_t more_bytes);

  // Timelines take at most half of what their user may keep.
  bool has_room_for_timeline(const Hash& job, uint64_t bytes);

  // A majority has the chunk, which this replica has admitted. Without a user, it is a job's.
  void on_written(const Record& summary, std::string user = {});
  // Has the log read soon.
  void on_stored() { resting_.set(true); }
  [[nodiscard]] std::map<std::string, uint64_t> bytes_by_user() const;

 private:
  struct Charges {
    uint64_t kept_bytes = 0;
    uint64_t timeline_bytes = 0;
    uint64_t loose_bytes = 0;
    uint64_t borrowed_bytes = 0;
    [[nodiscard]] uint64_t all_bytes() const {
      return kept_bytes + timeline_bytes + loose_bytes + borrowed_bytes;
    }
  };
  using Account = std::pair<const std::string, Charges>;
  // Records may come before the one that names their owner.
  struct Folder {
    Account* owner = nullptr;
    uint64_t bytes = 0;
    uint64_t timeline_bytes = 0;  // Of those.
    // What is counted for each record without a suffix, since another may replace it.
    std::vector<std::pair<Kind, uint32_t>> replaceable;
    std::vector<Hash> uploads;  // A job's input and data.
    // The rest is for an upload.
    bool is_upload = false;
    bool is_named = false;                            // It is data that has not been deleted.
    absl::flat_hash_map<Account*, uint32_t> holders;  // How many of each user's jobs have it.
  };

  // Chunks that this replica has admitted, and may not have stored yet.
  struct Unseen {
    std::deque<Record> summaries;
    uint64_t bytes = 0;
  };

  Task<> judge(std::function<void()> check);
  Task<std::optional<Outcome>> failure_of(std::function<void()> check);
  void check_user(const std::string& user, uint64_t more_bytes) const;
  void check_job(const Hash& job);
  void require_passing_room(const Account& owner);
  void require_seen(const std::string& user, uint64_t counted_bytes);
  uint64_t unseen_bytes(const std::string& user);
  [[nodiscard]] const Account* owner_of(const Hash& job) const;
  void require_counts(const std::string& user) const;
  Task<> watch(std::string user);
  [[nodiscard]] bool are_disks_full() const;
  [[nodiscard]] std::optional<std::string> excess(const std::string& user, uint64_t bytes,
                                                  uint64_t more_bytes, uint64_t free_bytes) const;
  [[nodiscard]] std::optional<std::string> excess_of_kept(const Account& account,
                                                          uint64_t more_bytes = 0) const;

  // In disk_shares_count.cc.
  Task<> follow();
  Task<> read_log();
  // Returns whether more may follow.
  bool read_page();
  void count(const Record& summary);
  void count_uploads(const Hash& id, const JobRecord& job);
  void forget(const Hash& id);
  // Every change of a folder goes through this, so that the charges are always the sums over the folders.
  template <typename Change>
  void change(Folder& folder, const Change& change);
  void charge(const Folder& folder, int sign);
  Account* account_of(const std::string& user);
  std::string owner_named_by(const Record& summary);

  Executor& executor_;
  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  Allowances& allowances_;
  Future<bool> resting_;
  uint64_t life_ = 0;
  uint64_t position_ = 0;
  std::map<std::string, Charges> users_;
  uint64_t loose_bytes_ = 0;                      // Of all users.
  std::map<std::string, Time> over_share_since_;  // Of users whose results wait, while disks are not full.
  std::map<std::string, Unseen> unseen_;          // By user.
  absl::flat_hash_map<Hash, Folder> folders_;
};

}  // namespace lazuli::store
