// Decides how much a fetch asks for. Not thread-safe.
//
// Note [Read-ahead]
// Copying a thousand objects costs about as much as a round trip, so a reader gets more only as it shows that
// it uses what it was sent. The placeholders that a packet leaves are its frontier, and which of them the
// reader enters is the evidence:
//
//   the place where the packet was cut   a scan. The next packet goes on from there, four times as large, and
//                                        from some size on it is fetched before it is needed
//   the end of the spine, and no other   the reader skips the elements, and gets only more spine
//   any other                            a probe. It gets a few levels, breadth-first, and more as probes
//   follow
//                                        each other down
//   more of the same frontier            the fetch lists those that follow as extras: ever more of them if
//                                        the reader goes in order, or has entered a good share
//
// An element that was passed over, or passed on by another node, is probably read whole, and starts with 32
// kB.
//
// The reader keeps all of this, so it works alike when the data comes from several nodes, or through a relay.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "graph/messages.h"
#include "graph/tables/placeholders.h"

namespace lazuli::graph {

// Chooses `record.wish`, once, when the placeholder is first fetched.
void note_miss(Placeholders& placeholders, Placeholder& record);

// Fills in the fetch's budget, order and extras.
void size_fetch(Placeholders& placeholders, const Placeholder& record, Fetch& fetch);
// The placeholders after `record` that a scan will soon want from other nodes.
std::vector<Placeholder*> scattered_followers(Placeholders& placeholders, const Placeholder& record);

}  // namespace lazuli::graph
