// Maps objects, by where they are, to numbers. Not thread-safe.
//
// Packets walk objects in about the order in which they lie in the heap. So neighbours there are neighbours
// here, where a hash table would miss the cache for each. It takes at most a quarter of the memory that it
// covers.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "code/object.h"

namespace lazuli::graph {

class ObjectIndex {
 public:
  // Gives 0 for an object that has no number. Neither takes an immediate.
  [[nodiscard]] uint32_t find(Value object) const {
    const Slots* slots = region_of(object)[stretch_of(object)];
    return slots == nullptr ? 0 : (*slots)[slot_of(object)];
  }
  // Returns the number that it had.
  uint32_t set(Value object, uint32_t number) {
    Slots*& slots = region_of(object)[stretch_of(object)];
    if (slots == nullptr) slots = add_slots();
    return std::exchange((*slots)[slot_of(object)], number);
  }

  [[nodiscard]] size_t bytes() const {
    return blocks_.size() * sizeof(Block) + regions_.size() * sizeof(Region);
  }
  void clear() {
    if (regions_.empty()) return;
    regions_.clear();
    blocks_.clear();
    used_ = 0;
    recent_ = {};
  }

 private:
  static constexpr uint64_t kLeastObjectBytes = 2 * sizeof(Value);
  static constexpr uint64_t kStretchBytes = 1024;
  static constexpr uint64_t kRegionBytes = uint64_t{512} << 10;
  static constexpr size_t kBlockStretches = 64;

  using Slots = std::array<uint32_t, kStretchBytes / kLeastObjectBytes>;
  using Block = std::array<Slots, kBlockStretches>;
  using Region = std::array<Slots*, kRegionBytes / kStretchBytes>;
  struct Recent {
    uint64_t number = 0;
    Region* region = nullptr;
  };

  static size_t slot_of(Value object) { return object.bits % kStretchBytes / kLeastObjectBytes; }
  static size_t stretch_of(Value object) { return object.bits % kRegionBytes / kStretchBytes; }

  [[nodiscard]] Region& region_of(Value object) const {
    const uint64_t number = object.bits / kRegionBytes;
    Recent& recent = recent_[number % recent_.size()];
    if (recent.number != number) [[unlikely]]
      recent = {number, &regions_[number]};
    return *recent.region;
  }
  Slots* add_slots() {
    if (used_ % kBlockStretches == 0) blocks_.push_back(std::make_unique<Block>());
    return &(*blocks_.back())[used_++ % kBlockStretches];
  }

  mutable absl::node_hash_map<uint64_t, Region> regions_;
  std::vector<std::unique_ptr<Block>> blocks_;
  size_t used_ = 0;
  mutable std::array<Recent, 256> recent_;
};

}  // namespace lazuli::graph
