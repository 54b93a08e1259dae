// Adding up the counters of a job's nodes.
#pragma once

#include "node/node.pb.h"
#include "worker/timeline.h"

namespace lazuli::node {

using worker::kMaxTimelines;
using worker::Occupancy;
using worker::threads_at_work;

void add_to(wire::Tally& total, const wire::Tally& part);

}  // namespace lazuli::node
