// Counts the bytes that each user keeps in the store, and refuses more to one who holds more than is still
// free. So one user can take half of the disks, and n users who all try get a part in n + 1 each. One thread.
// A quota from the operator takes the place of that rule.
//
// The counts follow this replica's log, and are made again in each life, in the background. A replica that
// is short of room leaves chunks out, and so cannot count them. It sends whoever brings one to its peers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>

#include "store/records/merger.h"
#include "store/services/allowances.h"

namespace lazuli::store {

class DiskShares {
 public:
  DiskShares(Executor& executor, Ledger& ledger, const Merger& merger, Allowances& allowances);

  // Throws StoreError: kRefused if there is no room.
  void require_room(const std::string& user);
  // Likewise, or kUnavailable if this replica cannot tell.
  void require_room_for_chunk(const std::string& user);
  // Likewise, as if that much more had been stored for the user.
  void require_room_for_copy(const std::string& user, uint64_t bytes);
  // Likewise for the owner of a job. But full disks take nobody's result, whoever has filled them, and give
  // no measure of a share. It is then kUnavailable, so that the result waits. So it is until the owner
  // has been over the share for some seconds.
  void require_room_for_job(const Hash& job);
  // Likewise, but a refusal is returned, as the job's outcome.
  std::optional<Outcome> excess_of(const Hash& job);

  // The same, but only for a quota. Several chunks are checked before any is counted, so a result needs this
  // too. `more_bytes` are about to be stored.
  std::optional<Outcome> excess_over_quota(const Hash& job, uint64_t more_bytes);

  // Has the log read soon.
  void on_stored() { resting_.set(true); }
  [[nodiscard]] const std::map<std::string, uint64_t>& bytes_by_user() const { return users_; }

 private:
  using Account = std::pair<const std::string, uint64_t>;
  // Records may come before the one that names their owner.
  struct Folder {
    Account* owner = nullptr;
    uint64_t bytes = 0;
    // What is counted for each record without a suffix, since another may replace it.
    std::vector<std::pair<Kind, uint32_t>> replaceable;
  };

  Task<> follow();
  Task<> read_log();
  // Returns whether more may follow.
  bool read_page();
  [[nodiscard]] const Account* owner_of(const Hash& job) const;
  void require_counts(const std::string& user) const;
  Task<> watch(std::string user);
  [[nodiscard]] bool are_disks_full() const;
  [[nodiscard]] uint64_t free_bytes(uint64_t more_bytes) const;
  [[nodiscard]] bool is_within_share(const Account& account, uint64_t more_bytes = 0) const;
  void check(const Account& account, uint64_t more_bytes = 0) const;
  void count(const Record& summary);
  void set_owner(Folder& folder, const std::string& user);
  std::string owner_named_by(const Record& summary);

  Executor& executor_;
  Ledger& ledger_;
  const Merger& merger_;
  Allowances& allowances_;
  Future<bool> resting_;
  uint64_t life_ = 0;
  uint64_t position_ = 0;
  std::map<std::string, uint64_t> users_;
  std::map<std::string, Time> over_share_since_;  // Of users whose results wait, while disks are not full.
  absl::flat_hash_map<Hash, Folder> folders_;
};

}  // namespace lazuli::store
