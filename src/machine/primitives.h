// The runtime's primitives that need only a heap. base/primitives.def says what each does.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/primitive.h"
#include "heap/heap.h"
#include "machine/side_work.h"

namespace lazuli::machine {

// Thrown in place of an operation that would be too long without a safe point. `finish` makes the result from
// what `work` gives.
struct LongOperation {
  using Finish = uint64_t (*)(heap::Heap&, std::string_view);

  std::unique_ptr<SideWork> work;
  Finish finish;
};

// Arguments and the result are Values, words, or the bits of doubles. Both throw heap::OutOfMemory and
// LongOperation.
uint64_t run_primitive(heap::Heap& heap, Primitive primitive, uint64_t a, uint64_t b);
uint64_t run_integer_primitive(heap::Heap& heap, Primitive primitive, uint64_t a, uint64_t b);

}  // namespace lazuli::machine
