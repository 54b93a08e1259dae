// Decides how much a fetch asks for. Not thread-safe.
//
// Note [Read-ahead]
// A packet is small until its reader shows that it uses what it was sent. The placeholders that a packet
// leaves are its frontier, and which of them the reader enters is the evidence:
//
//   the place where the packet was cut   a scan. The next packet goes on from there, two to four times as
//                                        large, and from some size on it is fetched before it is needed
//   the end of the spine, out of turn    the reader skips the elements, and gets only more spine
//   something else that is evaluated     a probe. It gets a few levels, breadth-first. Many probes buy the
//                                        rest: see Note [Waits buy bytes]
//   a thunk                              twice what the last packet brought, and a few neighbours as extras
//
// The reader keeps all of this, so it works alike when the data comes from several nodes, or through a relay.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "graph/codec/messages.h"
#include "graph/names/placeholders.h"

namespace lazuli::graph {

// Chooses `record.reading.wish`, once, when the placeholder is first fetched.
void note_miss(Placeholders& placeholders, Placeholder& record);

// Fills in the fetch's budget, order and extras.
void size_fetch(Placeholders& placeholders, const Placeholder& record, Fetch& fetch);
// The placeholders after `record` that a scan will soon want from other nodes.
std::vector<Placeholder*> scattered_followers(Placeholders& placeholders, const Placeholder& record);

}  // namespace lazuli::graph
