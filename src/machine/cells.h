// Keeps mutable state on its node. Thread-safe under Access.
//
// Note [Cells]
//
// A reference of ST is a Cell, and so is a mutable array, whose items nothing else points to. A Cell has tag
// 0, so no packet, segment or hash looks inside it. Whoever inspects or enters one gets a number in its
// place: its key. So a thunk that holds a reference may be lent, copied or evaluated twice, and what comes
// back holds the key. Only the task that runs the `runST` can use a reference, and it then finds the Cell
// again by that key.
//
//   pointer 0   the contents
//   pointer 1   its region, which is Bytes whose first byte says that the `runST` has ended; or its key
//
// A Cell that has a key is kept until its region has ended.
#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "code/object.h"
#include "heap/collector.h"

namespace lazuli::machine {

class Cells {
 public:
  Value key_of(Value cell);
  Value find(Value key);
  void trace(heap::Collector& collector);

 private:
  struct Entry {
    int64_t key = 0;
    Value cell;
    Value region;
  };

  std::mutex mutex_;
  std::vector<Entry> entries_;  // By key.
  size_t first_young_ = 0;
  int64_t last_key_ = 0;  // A Cell whose region has ended needs none, and shares 0.
};

}  // namespace lazuli::machine
