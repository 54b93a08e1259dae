// A small value as bytes. Sharing is not kept, and all of it must be evaluated, on this node, and no mutable
// state (Note [Cells]).
#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "machine/machine.h"
#include "sched/code_numbers.h"

namespace lazuli::sched {

inline constexpr size_t kMaxFlatBytes = 2048;

// Appends a value that holds no thunk, and returns whether it fitted. If not, some of it may have been
// written.
bool write_closed(ByteWriter& out, const machine::Machine& machine, const CodeNumbers& code, Value value,
                  size_t limit_bytes);
// Throws Error on malformed bytes.
Value read_flat(ByteReader& in, heap::Heap& heap, const CodeNumbers& code);

}  // namespace lazuli::sched
