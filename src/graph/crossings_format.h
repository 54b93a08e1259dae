// How a part's crossings are written. Peers, values and the links of routes go by their numbers in the part.
//
//   peers      each net::Peer, the writer first
//   readers    the peers that had holds or loans
//   constants  at the root: each one's code and value
//   exports    whether it is a spark, a peer, a request or a slot, and the value
//   links      a LinkKind, and then: the recipe; the rest, a field and a count; or two rests
//   imports    an ImportRole, the route, and what is imported: the code of a constant, or the exporter and
//   then
//              the export's peer and number
#pragma once

#include <cstdint>

namespace lazuli::graph {

enum LinkKind : uint8_t { kRecipeLink, kRunLink, kForkLink };

enum ImportRole : uint8_t { kValueImport, kLoanImport, kSparkImport, kConstantImport, kRouteImport };

}  // namespace lazuli::graph
