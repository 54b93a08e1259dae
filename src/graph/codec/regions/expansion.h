// Regions as plain objects, for a copy of the heap that will outlive the tables. It needs a pause, or a
// process that was forked in one. It may allocate and resolve references, and it neither sends nor collects.
#pragma once

#include <cstdint>
#include <optional>

#include "code/object.h"
#include "graph/names/address.h"

namespace lazuli::graph {

class Regions;

struct PieceName {
  PeerId home = kNoPeer;  // kNoPeer if only the route is left.
  uint64_t region = 0;
  uint64_t piece = 0;
  Value route;
};

// What a reference stands for, if its piece is here. Further references may lie below that.
std::optional<Value> local_value(Regions& regions, Value reference);
PieceName name_of(Regions& regions, Value reference);

}  // namespace lazuli::graph
