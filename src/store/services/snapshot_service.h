// Keeps the two newest snapshots of each job, hands them to a job that resumes it, and deletes them. One
// thread. All throw StoreError.
//
// Each is one record, which a later one replaces. A snapshot is only a hint: whichever of them a root is
// given, or none, the job's result is the same.
#pragma once

#include <map>

#include "net/peer.h"
#include "store/records/quorum.h"
#include "store/services/disk_shares.h"
#include "store/services/wall_clock.h"
#include "store/snapshot.pb.h"

namespace lazuli::store {

class SnapshotService {
 public:
  using Slots = std::vector<SnapshotSlot>;  // The newest first.

  SnapshotService(Executor& executor, Ledger& ledger, const Merger& merger, Quorum& quorum,
                  DiskShares& shares, const WallClock& clock);

  Task<Reply> answer(const SnapshotRequest& request);
  // Checks a commit that resumes a job, and returns the snapshots that its own job is to get.
  Task<Slots> bequest_for(std::string user, const Commit& commit);
  // Copies them, with their output. The heir must exist, so that its deletion frees whatever is copied.
  // Returns false if there is more to do. If nobody finishes it, the heir's first root does.
  Task<bool> bequeath(Slots bequest, Hash heir);
  void on_stored(const Record& record);

 private:
  void require_room(uint64_t bytes) const;
  Task<> commit(Hash job, SnapshotSlot slot);
  Task<Slots> list(Hash job, bool must_be_sure = false);
  Task<Slots> list_for_root(Hash job);
  Task<bool> is_folder_unused(Hash job);
  Task<bool> has_outlived(std::string key);

  Task<> sweep_forever();
  Task<> sweep();
  Task<> sweep_job(Hash job);

  Executor& executor_;
  Ledger& ledger_;
  const Merger& merger_;
  Quorum& quorum_;
  DiskShares& shares_;
  const WallClock& clock_;
  uint64_t stored_bytes_ = 0;  // At the last sweep, with the bequests since.
  bool has_changed_ = true;    // Since then.
};

}  // namespace lazuli::store
