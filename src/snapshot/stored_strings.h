// Which strings of a part are files of stored data: see Note [Stored data]. If a restored node did not know,
// it would send its string to the others, and each would keep one copy for every node. Both calls need the
// evaluators stopped.
#pragma once

#include <string>
#include <string_view>

#include "snapshot/heap_loader.h"
#include "snapshot/heap_writer.h"

namespace lazuli::snapshot {

// Once the heap has been traced.
std::string write_stored_strings(machine::Machine& machine, HeapWriter& writer);
// Throws Error on malformed bytes.
void load_stored_strings(machine::Machine& machine, std::string_view bytes, const LoadedHeap& loaded);

}  // namespace lazuli::snapshot
