// Who waits for which blackhole or Remote. The object holds the number of its watch, so finding it takes no
// look-up by address. Not thread-safe: each task has a set for its blackholes, and the machine one for
// its Remotes.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "code/object.h"
#include "heap/collector.h"

namespace lazuli::machine {

class Watches {
 public:
  using Tokens = std::vector<uint64_t>;

  void add(Value object, uint64_t token);
  // Call it before the object is overwritten.
  void wake(Value object, Tokens& woken);
  // After these two, the objects must never be updated.
  void wake_all(Tokens& woken);
  void clear() { *this = {}; }

  [[nodiscard]] bool empty() const { return free_.size() == watches_.size(); }
  // Forgets the Remotes that have died.
  void sweep(const heap::Collector& collector);

 private:
  struct Watch {
    Value remote;  // An immediate while the watch is free, or on a blackhole.
    absl::InlinedVector<uint64_t, 2> tokens;
  };

  void release(uint32_t number);

  std::vector<Watch> watches_;
  std::vector<uint32_t> free_;
  std::vector<uint32_t> young_;
};

}  // namespace lazuli::machine
