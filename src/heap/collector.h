// One collection. It copies depth first, so a list or a tree ends up in the order in which it is walked. It
// also removes indirections and evaluates selector thunks whose record is ready.
//
// An object that survives the nursery goes to a survivor space, and the next time to the old space. One that
// an old object points to goes there at once.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "code/object.h"
#include "heap/region.h"

namespace lazuli::heap {

class Collector {
 public:
  Collector(Spaces& spaces, bool major);

  [[nodiscard]] bool is_major() const { return major_; }
  [[nodiscard]] bool is_young(Value value) const {
    return !value.is_immediate() && spaces_.young.contains(value.object());
  }

  // Keeps a value and all that it reaches, and updates the root. `promote` leaves the root pointing at
  // nothing young.
  void trace(Value& root, bool promote = false);
  // Whether a value has been kept so far; if so, updates the reference, skipping indirections. A minor
  // collection keeps every old object.
  bool survives(Value& reference) const;

  // Grows by the size of all that is kept in the old space.
  [[nodiscard]] size_t kept_bytes() const { return spaces_.old_bytes(); }

  // Counts memory outside the heap that was searched for roots, such as a stack, in the cost of collecting.
  void note_scanned(size_t bytes) { root_bytes_ += bytes; }

  // The owners of the blackholes that a major collection has kept so far, with repeats.
  std::vector<uint32_t>& reached_tasks() { return reached_tasks_; }

 private:
  friend class Heap;

  void trace_old_slots(std::span<Value* const> slots);
  // Returns the bytes now in the survivor space.
  size_t finish();

  [[nodiscard]] bool is_condemned(Value value) const;
  Value evaluate_selector(Value selector, int depth);
  template <bool kMajor>
  void copy_from(Value* slot, bool promote, bool is_old_slot, Value** pending);
  void remember(Value* slot);
  void note_reached(Header blackhole);

  Spaces& spaces_;
  bool major_;
  uintptr_t young_from_;
  const Region& old_from_;
  Value** pending_;  // The bottom of a stack of slots that wait to be copied from.
  uint64_t* survivor_top_;
  size_t root_bytes_ = 0;
  std::vector<uint32_t> reached_tasks_;
};

}  // namespace lazuli::heap
