// Finds what a spark is going to read that others of its kind are not. Not thread-safe.
//
// A spark's inputs are its variables, and those of the thunks that it reaches through thunks alone, since a
// strategy wraps one thunk in another. A variable that had the same value in the last thunk of that code, if
// that has not ended, is shared, and is no input.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "heap/heap.h"

namespace lazuli::graph {

class Inputs {
 public:
  explicit Inputs(const heap::Heap& heap) : heap_(heap) {}

  // `sibling` is another spark to compare it with, or anything else. Each input is a value, a placeholder or
  // a blackhole. They last until the next call or collection.
  std::span<const Value> of(Value spark, Value sibling);

 private:
  // Of one code.
  struct Last {
    Value thunk;  // These two are good until the next collection.
    std::vector<Value> variables;
    uint64_t collections = 0;
    uint64_t shared = 0;  // A bit for each variable.
  };

  void find(Value spark);
  void add_variables(Value thunk);
  uint64_t shared_variables(Value thunk, std::span<const Value> variables);

  const heap::Heap& heap_;
  absl::flat_hash_map<uint32_t, Last> last_;
  std::vector<Value> inputs_;
  std::vector<uint32_t> codes_;  // Of the thunks that the spark in hand has led to.
};

}  // namespace lazuli::graph
