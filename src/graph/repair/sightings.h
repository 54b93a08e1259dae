// Gives placeholders the routes that merging has hidden from them. Not thread-safe.
//
// Note [Sightings]
// A packet often mentions something that this node has already. The mention's position is then another route
// to that object, and to every placeholder inside it. The first route may be useless: if lent T returns X
// from its input Y, X's route is T, and running T again reads X. No order among routes tells which is good,
// so a placeholder gets several, the oldest first.
//
// To walk the object at each mention would cost as much as to copy it. So a mention is only noted, as a
// sighting, and the walks are made when a repair begins. Only the root notes them: any other node has a
// lender, which runs the loan again if it fails.
#pragma once

#include "graph/names/tables.h"

namespace lazuli::graph {

// Uses up the sightings.
void spread_sightings(Tables& tables);

}  // namespace lazuli::graph
