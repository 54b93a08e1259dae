// A small value, with any thunks in it, as bytes that mean the same in every run of a job. Sharing is not
// kept, and nothing in it may be under evaluation, on another node, or mutable state (Note [Cells]).
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "machine/machine.h"
#include "sched/code_numbers.h"

namespace lazuli::sched {

inline constexpr size_t kMaxFlatBytes = 2048;

// Nothing if it is too large, or holds something that cannot be written. Each thunk is written with its
// number.
using ThunkNumbers = absl::FunctionRef<uint64_t(Value thunk)>;
std::optional<std::string> flatten(const machine::Machine& machine, const CodeNumbers& code, Value value,
                                   ThunkNumbers numbers);
// Appends a value that holds no thunk, and returns whether it fitted. If not, some of it may have been
// written.
bool write_closed(ByteWriter& out, const machine::Machine& machine, const CodeNumbers& code, Value value,
                  size_t limit_bytes);
// This and all that follow throw Error on malformed bytes.
Value read_flat(ByteReader& in, heap::Heap& heap, const CodeNumbers& code);

// Reading an object at a time. The values of its pointers follow it.
struct FlatObject {
  size_t pointers = 0;
  size_t words = 0;  // In the heap.
  bool is_thunk = false;
};
struct FlatStep {
  Value value;
  bool is_whole = false;  // Otherwise the next steps give its pointers.
};
FlatObject skip_flat_object(ByteReader& in, const CodeNumbers& code);
FlatStep read_flat_object(ByteReader& in, heap::Heap& heap, const CodeNumbers& code);
Value build_flat(absl::FunctionRef<FlatStep()> step);

}  // namespace lazuli::sched
