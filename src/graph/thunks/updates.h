// Says which of many old thunks have been updated, at a cost for each update and not for each thunk.
// Evaluators call note(); the rest is the loop's.
//
// The machine logs the update of an old thunk anyway, for the collector. The thunks that are expected lie in
// lists, mostly in the order of the heap, so a card of the heap maps to a few stretches of those lists.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "code/object.h"

namespace lazuli::graph {

class Updates {
 public:
  struct Stretch {
    uint32_t list = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  [[nodiscard]] bool expects_any() const { return expects_any_.load(std::memory_order_relaxed); }
  // They are never dereferenced, so they need not all be thunks.
  void note(std::span<const Value> thunks);

  // For an old thunk, until reset().
  void expect(Value thunk, uint32_t list, uint32_t index);
  // Calls `visit` with each thunk noted since the last call, and each stretch that may hold it.
  template <typename Visit>
  void take(const Visit& visit) {
    for (const Value thunk : take_noted()) {
      const auto found = cards_.find(thunk.bits / kCardBytes);
      if (found == cards_.end()) continue;
      for (const Stretch& stretch : found->second) visit(thunk, stretch);
    }
  }
  // When old objects move.
  void reset();
  [[nodiscard]] size_t bytes() const { return cards_.capacity() * sizeof(decltype(cards_)::value_type); }

 private:
  static constexpr uint64_t kCardBytes = 512;
  using Card = absl::InlinedVector<Stretch, 1>;

  std::vector<Value> take_noted();

  std::atomic<bool> expects_any_ = false;
  absl::flat_hash_map<uint64_t, Card> cards_;
  uint64_t last_number_ = 0;
  Card* last_card_ = nullptr;
  std::mutex mutex_;
  std::vector<Value> noted_;
};

}  // namespace lazuli::graph
