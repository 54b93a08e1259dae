// Finds all that some values reach in a stopped heap. It takes more threads as the work proves long.
#pragma once

#include <vector>

#include "snapshot/slabs.h"

namespace lazuli::snapshot {

// The roots must point into the heap. Links are skipped. It neither marks nor passes Remotes, blackholes,
// failures and strings that may be stored data, whose meaning only one thread may look up, and returns those,
// with repeats.
std::vector<Value> mark_from(std::vector<Value> roots, Slabs& slabs, size_t threads);

}  // namespace lazuli::snapshot
