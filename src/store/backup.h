// Copies the store into one table, while it works. One thread.
//
// It reads the replicas' logs in rounds, and copies what it lacks, as a replica with an empty disk does. It
// holds every write that was acknowledged before it began once one round has reached the ends of two logs
// whose replicas have forgotten nothing, or of all three. A log counts only if its replica is in the same
// life as in the round before, so that those lives overlap.
//
// That last round shows the store at nearly one moment. If a record is deleted between its listing and its
// copy, another round follows, so that the backup has no half of a deletion.
#pragma once

#include <functional>
#include <vector>

#include "store/records/disk.h"
#include "store/rpc/rpc.h"

namespace lazuli::store {

// Applies a change to the table, wholly or not at all.
using Transact = std::function<void(const Disk::Change&)>;

// Returns the epoch that the records belong to. Throws StoreError.
Task<Epoch> copy_store(Rpc& rpc, std::vector<net::Address> replicas, Table& table, Transact transact);

}  // namespace lazuli::store
