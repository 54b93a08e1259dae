// The runtime's primitives that need only a heap. base/primitives.def says what each does.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/primitive.h"
#include "heap/heap.h"
#include "machine/side_work.h"

namespace lazuli::machine {

// Thrown in place of an operation that would be too long without a safe point.
struct LongOperation {
  using Finish = uint64_t (*)(heap::Heap&, std::string_view);

  // Copies the operands out of the heap, so it must be called before the next safe point.
  std::function<SideWork::Compute()> prepare;
  Finish finish;       // Makes the result from what the work gives.
  size_t space_bytes;  // For those copies, and to work in.
  bool must_be_stoppable;
};

// Arguments and the result are Values, words, or the bits of doubles. Both throw heap::OutOfMemory and
// LongOperation.
uint64_t run_primitive(heap::Heap& heap, Primitive primitive, uint64_t a, uint64_t b);
uint64_t run_integer_primitive(heap::Heap& heap, Primitive primitive, uint64_t a, uint64_t b);

}  // namespace lazuli::machine
