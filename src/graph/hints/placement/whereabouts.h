// Where the data behind a Remote is, for those who place sparks. It needs a pause.
#pragma once

#include <cstddef>
#include <optional>

#include "code/object.h"
#include "graph/names/address.h"

namespace lazuli::graph {

class Regions;
struct Tables;

struct Whereabouts {
  PeerId home = kNoPeer;  // For a region, the node that made it, which may be this one.
  size_t bytes = 0;       // As they would travel, roughly. 0 if that is unknown.
  Address name;           // The same for the same data. All the pieces of a region have one.
  bool is_here = false;   // Entering it would take no message.
};

// Gives nothing unless it is a placeholder or a reference whose home is thought to be there.
std::optional<Whereabouts> whereabouts(Tables& tables, const Regions& regions, Value remote);

}  // namespace lazuli::graph
