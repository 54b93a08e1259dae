// Keeps a version number from being given out twice. One thread.
//
// Note [Floors]
// After a restore, or the loss of two disks, the store does not know which numbers it had given out, and a
// pin may still name one. So from then on every number is above a floor, which is the time in milliseconds. A
// restore's floor is in its epoch. A loss's is a record, which the first push or put after it writes.
#pragma once

#include "store/records/quorum.h"

namespace lazuli::store {

// It never falls. Throws StoreError.
Task<uint64_t> version_floor(const Ledger& ledger, Quorum& quorum);

}  // namespace lazuli::store
