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
// A key cannot be traced, so its Cell is kept while its `runST` may go on: until the region has ended, or is
// garbage. Whoever only reads a value, and passes none of it on, should give out no key. A key means
// something only to the run and the node that gave it out. So it has a form that no other value has, and
// nothing that outlives a run may hold one.
//
// A region whose second byte is set has *anchored* Cells, which their keys do not keep. Whatever holds such a
// key also holds an anchor: a thunk that holds the Cell, is never evaluated, and so reaches other nodes only
// as an address (see Note [Varying thunks]). So the Cell is freed once no node can reach it.
//
// Most other keys never come back, and nothing can prove that. So a run that would otherwise end for memory
// lets go of the Cells that only their keys keep, the longest unused first. If such a key does come back,
// that is the want of memory after all, and the job starts again without its sparks.
#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "code/object.h"
#include "heap/collector.h"

namespace lazuli::machine {

// A key is a constructor without fields, whose index is beyond those of any type. This one is shared by the
// Cells whose regions have ended.
inline constexpr int64_t kSpentKey = int64_t{1} << 32;

// Whether it is mutable state, or stands for some: a Cell or its key. It does not follow links.
inline bool is_state(Value value) {
  if (value.is_immediate()) return value == Value::nullary(value.payload()) && value.payload() >= kSpentKey;
  return !value.is_evaluated() && value.kind() == Kind::Cell;
}

class Cells {
 public:
  struct Entry {
    int64_t key = 0;
    Value cell;
    Value region;
    uint64_t last_use = 0;  // 0 if it is let go.
    bool is_kept = false;   // In the major collection under way.
  };

  // For snapshots: see Note [Ranges of keys]. All three throw Error.
  struct Saved {
    int64_t last_let_go = 0;
    std::vector<Entry> entries;
  };
  void use_range(uint64_t number);
  [[nodiscard]] Saved save() const;
  void restore(const Saved& saved);

  Value key_of(Value cell);
  // Throws heap::OutOfMemory if the Cell was let go.
  Value find(Value key);
  // The next major collection frees those of the older `percent` that nothing else reaches. Returns whether
  // there are any.
  bool let_go(size_t percent);
  // As in heap::Roots.
  void trace(heap::Collector& collector);
  bool trace_dependents(heap::Collector& collector);
  void sweep(heap::Collector& collector);

 private:
  void let_go_of(Entry& entry);

  std::mutex mutex_;
  std::vector<Entry> entries_;     // By key.
  std::vector<Entry*> undecided_;  // During one.
  size_t first_young_ = 0;
  uint64_t uses_ = 0;
  int64_t last_key_ = kSpentKey;
  int64_t range_end_ = INT64_MAX;
  int64_t last_let_go_ = kSpentKey;  // The greatest such key.
};

}  // namespace lazuli::machine
