#include "graph/thunks/updates.h"

#include <utility>

namespace lazuli::graph {

void Updates::note(std::span<const Value> thunks) {
  // What is missed is found after the next major collection.
  constexpr size_t kMostNoted = size_t{1} << 20;
  const std::scoped_lock lock(mutex_);
  if (noted_.size() < kMostNoted) noted_.insert(noted_.end(), thunks.begin(), thunks.end());
}

std::vector<Value> Updates::take_noted() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(noted_, {});
}

void Updates::expect(Value thunk, uint32_t list, uint32_t index) {
  constexpr uint32_t kMostSkipped = 8;
  if (std::exchange(last_number_, thunk.bits / kCardBytes) != thunk.bits / kCardBytes) {
    last_card_ = &cards_[last_number_];
    expects_any_.store(true, std::memory_order_relaxed);
  }
  Stretch* const last =
      last_card_->empty() || last_card_->back().list != list ? nullptr : &last_card_->back();
  if (last != nullptr && index - last->end <= kMostSkipped) {
    last->end = index + 1;
  } else {
    last_card_->push_back({list, index, index + 1});
  }
}

void Updates::reset() {
  expects_any_ = false;
  cards_ = {};
  last_number_ = 0;
  take_noted();
}

}  // namespace lazuli::graph
