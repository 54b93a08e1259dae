// Maps objects, by where they are, to numbers. Not thread-safe.
//
// Packets walk objects in about the order in which they lie in the heap. So neighbours there are neighbours
// here, where a hash table would miss the cache for each. It takes at most half the memory that it covers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <deque>

#include "code/object.h"

namespace lazuli::graph {

class ObjectIndex {
 public:
  // Gives 0 for an object that has no number. Neither takes an immediate.
  [[nodiscard]] uint32_t find(Value object) const {
    const Slots* slots = find_slots(object);
    return slots == nullptr ? 0 : (*slots)[slot_of(object)];
  }
  void set(Value object, uint32_t number) {
    Slots* slots = find_slots(object);
    if (slots == nullptr) {
      const uint64_t stretch = object.bits / kStretchBytes;
      slots = recent_[stretch % recent_.size()].slots = stretches_[stretch] = &slots_.emplace_back();
    }
    (*slots)[slot_of(object)] = number;
  }

  void clear() {
    stretches_.clear();
    slots_.clear();
    recent_ = {};
  }

 private:
  static constexpr uint64_t kStretchBytes = 512;
  using Slots = std::array<uint32_t, kStretchBytes / sizeof(Value)>;
  struct Recent {
    uint64_t stretch = 0;
    Slots* slots = nullptr;
  };

  static size_t slot_of(Value object) { return object.bits % kStretchBytes / sizeof(Value); }

  [[nodiscard]] Slots* find_slots(Value object) const {
    const uint64_t stretch = object.bits / kStretchBytes;
    Recent& recent = recent_[stretch % recent_.size()];
    if (recent.stretch != stretch) {
      const auto found = stretches_.find(stretch);
      recent = {stretch, found == stretches_.end() ? nullptr : found->second};
    }
    return recent.slots;
  }

  absl::flat_hash_map<uint64_t, Slots*> stretches_;
  std::deque<Slots> slots_;
  mutable std::array<Recent, 256> recent_;
};

}  // namespace lazuli::graph
