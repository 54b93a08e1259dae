// The announcements of deletions that this replica's disk has no room for. One thread.
//
// Note [Announcing]
// A deletion that has failed may still land, at any time. A repeated put or submission must not be given a
// version or a job that it would then take. So a client's first request only announces the deletion, at a
// majority, and a repeat looks for that.
//
// Only deleting makes room, so a full replica acknowledges an announcement that it holds in memory. Each page
// of a merge carries those. So a restart is for them what a lost disk is for any record, and is mended alike.
// If all holders restart at once, each merges the tombstones that have landed before it counts, and the
// second request writes no further one.
#pragma once

#include <set>

#include "store/records/ledger.h"

namespace lazuli::store {

Record announcement(const Hash& folder);

class Announcements {
 public:
  explicit Announcements(Ledger& ledger) : ledger_(ledger) {}

  // Returns whether the record is one, and needs no place on the disk.
  bool hold_if_full(const Record& record);
  // For the answer to a read.
  void add_records(const Keys& keys, Reply& reply);
  // These two are for a page of a merge.
  void tell(Reply& page) const;
  void hear(const Reply& page);
  // Stores them once there is room, and lets go of those that are stored or carried out. Throws StoreError.
  Task<> settle();

 private:
  Ledger& ledger_;
  std::set<Hash> folders_;
};

}  // namespace lazuli::store
