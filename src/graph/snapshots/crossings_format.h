// How a part's crossings are written. Peers, values and the links of routes go by their numbers in the part.
//
//   peers      each net::Peer, the writer first
//   readers    the peers that had holds or loans
//   constants  at the root: each one's code and value
//   trees      the writer's next slot, and then for each tree that has travelled as a recipe: its value, its
//              recipe, one more than its slot at the root or else 0, and the peers that hold it there
//   exports    an ExportName, and the value
//   links      a LinkKind, and then: the recipe; the rest, a field and a count; or two rests
//   imports    an ImportRole, the route, the exporter and an ExportName
#pragma once

#include <cstdint>

#include "graph/names/component.h"

namespace lazuli::graph {

enum LinkKind : uint8_t { kRecipeLink, kRunLink, kForkLink };

// A constant's name has the number of its code. One that has only a route has no name.
enum ImportRole : uint8_t { kValueImport, kLoanImport, kSparkImport, kConstantImport, kRouteImport };

}  // namespace lazuli::graph
