#include "heap/eden.h"

#include <algorithm>
#include <utility>

namespace lazuli::heap {
namespace {

// Costs are in words that are copied.
constexpr size_t kAllocatedPerCost = 2;
constexpr size_t kEvacuationWords = 128;
constexpr ptrdiff_t kFirstCreditWords = Spaces::kEdenWords / 16;
constexpr ptrdiff_t kMostCreditWords = Spaces::kEdenWords;
constexpr uint64_t kRestWords = 32 * Spaces::kEdenWords;

}  // namespace

Eden::Eden(Collection& collection, Spaces& spaces, size_t evaluator)
    : collector_(collection, spaces, evaluator),
      allocator_(spaces.allocators[evaluator]),
      begin_(spaces.edens() + 2 * Spaces::kEdenWords * evaluator),
      credit_words_(kFirstCreditWords) {}

void Eden::swap_with_nursery() {
  std::swap(allocator_.top, nursery_.top);
  std::swap(allocator_.nursery, nursery_.begin);
  std::swap(allocator_.room_words, nursery_.room_words);
}

void Eden::open() {
  nursery_ = {begin_, begin_, 2 * Spaces::kEdenWords};
  swap_with_nursery();
}

Collector& Eden::begin_evacuation() {
  filled_words_ = allocator_.top - begin_;
  swap_with_nursery();
  nursery_ = {};
  collector_.join_evacuation({allocator_.top, allocator_.nursery + allocator_.room_words});
  return collector_;
}

size_t Eden::end_evacuation(size_t cost_words) {
  const Tally tally = collector_.take_tally();
  allocator_.top += tally.survivor_words;
  use_.allocated_words += filled_words_;
  use_.evacuated_words += tally.survivor_words;
  use_.promoted_words += tally.promoted_words;
  credit_words_ +=
      static_cast<ptrdiff_t>(filled_words_ / kAllocatedPerCost) -
      static_cast<ptrdiff_t>(kEvacuationWords + cost_words + tally.copied_words() + tally.root_words);
  credit_words_ = std::min(credit_words_, kMostCreditWords);
  if (credit_words_ < 0) {
    credit_words_ = kFirstCreditWords;
    rest_until_words_ = nursery_words() + kRestWords;
  }
  return tally.promoted_words;
}

}  // namespace lazuli::heap
