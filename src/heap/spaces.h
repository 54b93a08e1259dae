// Where a heap's objects lie, and what each evaluator has of it.
//
// The young region is [survivors 0][nurseries][survivors 1], so what a minor collection empties is always one
// range. Each evaluator has a slice of all three. Its second half has the edens.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <unordered_map>
#include <vector>

#include "code/object.h"
#include "heap/old_space.h"
#include "heap/region.h"
#include "heap/signal.h"

namespace lazuli::heap {

// One evaluator's. During a collection, what it has allocated belongs to whoever traces its part.
struct alignas(kCacheLineBytes) Allocator {
  uint64_t* top = nullptr;
  uint64_t* nursery = nullptr;
  size_t room_words = 0;  // C++ code may fill the nursery past its limit, up to here.
  uint64_t allocated_words = 0;
  size_t copied_words = 0;  // For its part of the last collection.
  // Slots of old objects that may point to young ones. A collection fills one list, and empties the other.
  std::array<std::vector<Value*>, 2> remembered;
  std::vector<Value> born_old;  // Allocated in the old space since the last collection.
  uint64_t born_old_bytes = 0;  // Ever.
  OldSpace::Buffer old;
  size_t uncounted_words = 0;  // In `old`, but not yet in the old space's count.
};

struct Spaces {
  static constexpr size_t kPartBytes = size_t{4} << 30;
  static constexpr size_t kPartWords = kPartBytes / kWordBytes;

  static constexpr size_t kEdenWords = (size_t{512} << 10) / kWordBytes;  // Each has as much room again.

  Spaces(size_t evaluators, size_t threads, size_t limit_bytes);

  [[nodiscard]] uint64_t* nurseries() const { return young.begin() + kPartWords; }
  [[nodiscard]] uint64_t* edens() const { return young.begin() + 4 * kPartWords; }
  [[nodiscard]] uint64_t* survivors(size_t which) const { return young.begin() + 2 * which * kPartWords; }
  [[nodiscard]] uint64_t* limit(const Allocator& allocator) const {
    return allocator.nursery + std::min(nursery_words, allocator.room_words / 2);
  }
  // It has some room beyond.
  [[nodiscard]] Words survivor_slice(size_t evaluator) const;
  void note_survivors(size_t words);
  // Returns the words that it held.
  size_t empty_nursery(size_t evaluator);
  // Gives the system the free old pages, and those that the nurseries had when they were larger. They must be
  // empty.
  void give_back_slack();

  // The warm slice of any of the three parts.
  [[nodiscard]] uint64_t* warm(uint64_t* part, size_t evaluator) const;

  Region young;
  size_t stride_words;
  size_t nursery_words = 0;
  bool are_survivors_warm = false;
  size_t side = 0;  // The survivor space and the remembered lists that are being filled.
  std::vector<Allocator> allocators;
  std::unordered_map<uint64_t, Value> originals;  // During Heap::substitute: what roots get for each object.
  alignas(kCacheLineBytes) OldSpace old;
};

}  // namespace lazuli::heap
