// Whether the parts of a snapshot have all that they refer to. See Note [Doubts].
#pragma once

#include "node/node.pb.h"
#include "sched/members/roster.h"
#include "snapshot/snapshot.pb.h"

namespace lazuli::node {

// For the part of the node at this place.
wire::Ties ties_of(const snapshot::wire::Summary& summary, const sched::Roster& roster, size_t place);

// As far as the root's part leads.
bool is_closed(const wire::Gathered& gathered);

}  // namespace lazuli::node
