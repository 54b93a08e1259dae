// Keeps the two newest snapshots of each job, hands them to a job that resumes it, and deletes them. One
// thread. All throw StoreError.
//
// Each is one record, which a later one replaces. A snapshot is only a hint: whichever of them a root is
// given, or none, the job's result is the same.
#pragma once

#include <map>

#include "net/peer.h"
#include "store/records/quorum.h"
#include "store/services/wall_clock.h"
#include "store/snapshot.pb.h"

namespace lazuli::store {

class SnapshotService {
 public:
  SnapshotService(Executor& executor, Ledger& ledger, const Merger& merger, Quorum& quorum,
                  const WallClock& clock);

  Task<Reply> answer(const SnapshotRequest& request);
  // Before a job that resumes another is made: gives it copies of that one's snapshots.
  Task<> bequeath(const net::Identity& identity, const Commit& commit);
  void on_stored(const Record& record);

 private:
  Task<> commit(Hash job, SnapshotSlot slot);
  Task<std::vector<SnapshotSlot>> list(Hash job);
  Task<> copy_output(Manifest& output, Hash heir);
  bool is_folder_unused(const Hash& job);

  Task<> sweep_forever();
  Task<> sweep();
  Task<> sweep_job(Hash job);

  Executor& executor_;
  Ledger& ledger_;
  const Merger& merger_;
  Quorum& quorum_;
  const WallClock& clock_;
  uint64_t stored_bytes_ = 0;  // At the last sweep.
  bool has_changed_ = true;    // Since then.
};

}  // namespace lazuli::store
