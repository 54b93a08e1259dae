// Keeps what has grown from a copied thunk for a moment after its last use. Not thread-safe.
//
// A thunk that overruns is named by its path from a copy (see Note [Overruns]). But a program's last look-up
// in a table drops the table just as it enters the thunk. So a major collection keeps such a structure, and
// its hold, until the node has allocated as much as it does during an overrun. All of them together get a
// small part of the memory limit.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "graph/hints/copies/thunk_copies.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Remains {
 public:
  Remains(Tables& tables, ThunkCopies& thunks) : tables_(tables), thunks_(thunks) {}

  // A step of a major collection, once all that is needed has been traced.
  void trace(heap::Collector& collector);
  // Adds the lazy arrays that an eviction should leave alone.
  void spare(absl::flat_hash_set<uint64_t>& objects) const;

 private:
  Tables& tables_;
  ThunkCopies& thunks_;
  absl::flat_hash_map<Address, uint64_t> ends_;  // Of those that are dead: when they go, in allocated bytes.
};

}  // namespace lazuli::graph
