// The entries of memo tables that a part keeps. Both calls need the evaluators stopped.
//
// Every node has most entries, and few are ever used again. So of large tables a node saves only those that
// it has itself looked up, and only up to a bound. Any other is computed again if it is needed.
#pragma once

#include <string>
#include <string_view>

#include "snapshot/heap_loader.h"
#include "snapshot/heap_writer.h"

namespace lazuli::snapshot {

// Once the heap has been traced.
std::string write_memo_entries(machine::Machine& machine, HeapWriter& heap);
// Throws Error on malformed bytes.
void load_memo_entries(machine::Machine& machine, std::string_view bytes, const LoadedHeap& heap);

}  // namespace lazuli::snapshot
