#include "heap/handles.h"

namespace lazuli::heap {

Value* Handles::add() {
  const std::scoped_lock lock(mutex_);
  if (free_.empty()) return &slots_.emplace_back();
  Value* slot = free_.back();
  free_.pop_back();
  return slot;
}

void Handles::remove(Value* slot) {
  const std::scoped_lock lock(mutex_);
  *slot = {};
  free_.push_back(slot);
}

void Handles::note_young(Value* slot) {
  const std::scoped_lock lock(mutex_);
  young_.push_back(slot);
}

void Handles::trace(Collector& collector) {
  if (collector.is_major()) {
    // Skipping an indirection can take any handle to a young object.
    young_.clear();
    for (Value& slot : slots_) young_.push_back(&slot);
    collector.note_scanned(slots_.size() * sizeof(Value));
  }
  std::erase_if(young_, [&](Value* slot) {
    collector.trace(*slot);
    return !collector.is_young(*slot);
  });
}

}  // namespace lazuli::heap
