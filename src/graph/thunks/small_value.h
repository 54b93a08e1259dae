// A small value that is evaluated throughout, as a string of bytes that needs no packet around it.
#pragma once

#include "base/bytes.h"
#include "heap/heap.h"

namespace lazuli::graph {

// No small value begins with this byte, or a higher one.
inline constexpr uint8_t kFirstFreeForm = 4;

bool is_small_value(Value value);
// Returns false, having written nothing, if the value is not small.
bool write_small_value(ByteWriter& out, Value value);
// Throws Error on malformed input.
Value read_small_value(ByteReader& in, heap::Heap& heap);

}  // namespace lazuli::graph
