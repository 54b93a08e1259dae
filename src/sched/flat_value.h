// A small value, with any thunks in it, as bytes that mean the same in every run of a job. Sharing is not
// kept, and nothing in it may be under evaluation, on another node, or mutable state (Note [Cells]).
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "machine/machine.h"
#include "sched/code_numbers.h"

namespace lazuli::sched {

inline constexpr size_t kMaxFlatBytes = 2048;

// Nothing if it is too large, or holds something that cannot be written.
std::optional<std::string> flatten(const machine::Machine& machine, const CodeNumbers& code, Value value);
// Appends a value that holds no thunk, and returns whether it fitted. If not, some of it may have been
// written.
bool write_closed(ByteWriter& out, const machine::Machine& machine, const CodeNumbers& code, Value value,
                  size_t limit_bytes);
// Both throw Error on malformed bytes.
Value unflatten(heap::Heap& heap, const CodeNumbers& code, std::string_view bytes);
Value read_flat(ByteReader& in, heap::Heap& heap, const CodeNumbers& code);

}  // namespace lazuli::sched
