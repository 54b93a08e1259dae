// Divides a heap into portions that could live on another node.
//
// A survey goes depth first, so an object is followed by all that was first reached through it. That shows
// the subgraphs with no table of objects, and with no second copy of a heap that fills its node.
#pragma once

#include <cstddef>
#include <vector>

#include "graph/collection/collection.h"
#include "graph/tables.h"

namespace lazuli::graph {

struct Portion {
  Value root;
  size_t bytes = 0;  // In the heap.
};

// Makes a major collection, and returns portions of about `wanted_bytes` in all, or as many as there are.
// Each is nearly all evaluated, and comes after those that its root leads to.
std::vector<Portion> choose_portions(Tables& tables, const Collection& collection, size_t wanted_bytes);

}  // namespace lazuli::graph
