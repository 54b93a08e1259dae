// Makes a bale of one part of a heap, in time that follows the part and not the heap. For a pause.
//
// Note [Cuttings]
// The baler finds every pointer into what it moves, which takes a major collection. A *cutting* finds none.
// Its evaluated objects are copies, and their originals stay for whoever else points to them. Each of its
// thunks is replaced in place by an entry of a second bale, whose body is an array of those thunks. The array
// is in the cutting too. So wherever that is opened, a thunk is still in one place. Nearly always nothing
// else has pointed to the originals, and the next major collection frees them with those entries.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "machine/machine.h"
#include "machine/spill/objects.h"

namespace lazuli::machine {

struct Cutting {
  Value tag;                    // Its body is Bytes.
  std::vector<size_t> offsets;  // Of the roots. If there are thunks, that of their array follows.
  std::vector<Value> thunks;    // As yet untouched.
  size_t bytes = 0;             // In a heap.

  // `array` is a Remote for the array.
  void replace_thunks(Machine& machine, Value array) const;
};

class Cutter {
 public:
  using Test = absl::FunctionRef<bool(Value)>;

  // Whether an object can be in a cutting.
  static bool can_take(Value value);
  // `roots` are such objects. One that `stays` is an exit. Gives nothing if there is more than `most_bytes`,
  // or no small cut.
  std::optional<Cutting> cut(heap::Heap& heap, std::span<const Value> roots, size_t most_bytes, Test stays);

 private:
  // The original's header becomes its offset, which it gives.
  size_t copy(Value object);
  bool fill(Test stays);

  size_t most_words_ = 0;
  size_t words_ = 0;
  heap::Region region_{bale::kMaxWords * heap::kWordBytes, 4096};
  uint64_t* const body_ = region_.begin();
  std::vector<Value> originals_;
  std::vector<size_t> thunk_offsets_;
  std::vector<size_t> pending_;  // Offsets of fields that still hold their Values.
  std::vector<Value> exits_;
  absl::flat_hash_map<uint64_t, size_t> exit_numbers_;
};

}  // namespace lazuli::machine
