// Tells a node that has been sent a copy what may grow from it: see Note [Cheap thunks]. Not thread-safe.
//
// Its own samples may never show that, and it must know to stop what overruns. It asks once for each code,
// and nothing waits for the answer.
#pragma once

#include "base/bytes.h"
#include "graph/address.h"
#include "graph/thunks/costs.h"

namespace lazuli::graph {

struct Tables;

// The sender has found the code cheap.
void take_word_for(Tables& tables, CodeNumber code, PeerId sender);
// Throws Error on malformed input.
void on_family(Tables& tables, ByteReader& in, PeerId from);

}  // namespace lazuli::graph
