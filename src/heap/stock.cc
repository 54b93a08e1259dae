#include "heap/stock.h"

#include <algorithm>

namespace lazuli::heap {
namespace {

constexpr size_t kLimitPerStock = 32;
constexpr size_t kPagesPerThread = 8;
constexpr size_t kThreadsPerToucher = 4;

}  // namespace

Stock::Stock(size_t threads, size_t limit_bytes)
    : most_pages_(std::min(
          {kMostPages, kPagesPerThread * (threads - 1), limit_bytes / kLimitPerStock / kHugePageBytes})),
      most_touching_(1 + threads / kThreadsPerToucher) {}

Stock::Page Stock::take(size_t ahead_words) {
  const auto fresh = [] { return Arena::instance().take(kHugePageWords, Arena::Pages::Huge); };
  while (added_ - taken_ < std::min(most_pages_, ahead_words / kHugePageWords)) {
    ring_[added_ % kMostPages] = fresh().data();
    ++added_;
  }
  return taken_ < added_ ? pop() : Page{fresh()};
}

Stock::Page Stock::pop() {
  size_t position = taken_++;
  const Words words{ring_[position % kMostPages].load(), kHugePageWords};
  return {words, !touched_.compare_exchange_strong(position, position + 1)};
}

void Stock::give_back() {
  while (taken_ < added_) Arena::instance().give_back(pop().words);
}

bool Stock::touch() {
  for (size_t position = touched_; position < added_ && touching_ < most_touching_;) {
    uint64_t* const page = ring_[position % kMostPages];
    if (!touched_.compare_exchange_strong(position, position + 1)) continue;
    ++touching_;
    asm volatile("lock orq $0, (%0)" : : "r"(page) : "cc");
    --touching_;
    return true;
  }
  return false;
}

}  // namespace lazuli::heap
