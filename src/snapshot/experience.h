// What a node has measured of the job's code: the costs of its thunks and sparks, and how they are read. A
// run learns that from its first, small rounds. One that began in the middle without it would leave whole
// rounds on one node. None of it changes a result. Both calls need the evaluators stopped.
#pragma once

#include <string>
#include <string_view>

#include "graph/snapshots/innards.h"
#include "sched/local/grains.h"

namespace lazuli::snapshot {

std::string write_experience(const graph::Innards& heap, const sched::Grains& grains);
// Throws Error on malformed bytes.
void load_experience(const graph::Innards& heap, sched::Grains& grains, std::string_view bytes);

}  // namespace lazuli::snapshot
