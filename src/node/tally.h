// Adding up the counters of a job's nodes.
#pragma once

#include "node/node.pb.h"
#include "worker/timeline.h"

namespace lazuli::node {

using worker::kMaxTimelines;
using worker::Occupancy;
using worker::threads_at_work;

// Keeps what a worker may say of itself, within bounds. Throws Error if that makes no sense.
wire::Tally take_from_worker(wire::Tally claimed);

void add_to(wire::Tally& total, const wire::Tally& part);

}  // namespace lazuli::node
