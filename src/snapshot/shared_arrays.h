// What makes several nodes' copies of a long array one array again after a restore. Both calls need the
// evaluators stopped.
//
// Note [Shared arrays]
// A restored task goes on with its node's copy, but new sparks name their lender's. If the two were
// strangers, each node would fetch the array again after each restore, with all that it leads to, and keep
// both. So a copy gets the new address of its original.
//
// The variables of a lazy array's cells keep their names too, or each node would evaluate every cell itself:
// see Note [Lazy arrays]. A node that survives uses its old names again for other values, so each restore
// hashes those that it loads.
#pragma once

#include <string>
#include <string_view>

#include "graph/snapshots/crossings.h"
#include "snapshot/heap_loader.h"
#include "snapshot/heap_writer.h"

namespace lazuli::snapshot {

// Once the heap has been traced.
std::string write_shared_arrays(const graph::Innards& heap, HeapWriter& writer);
// Throws Error on malformed bytes.
void load_shared_arrays(const graph::Innards& heap, std::string_view bytes, const LoadedHeap& loaded,
                        graph::CrossingsJoiner& joiner);

}  // namespace lazuli::snapshot
