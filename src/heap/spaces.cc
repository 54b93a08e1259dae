#include "heap/spaces.h"

#include <algorithm>
#include <bit>

#include "code/abi.h"

namespace lazuli::heap {
namespace {

constexpr size_t kYoungBytes = size_t{1} << abi::kYoungShift;
static_assert(3 * Spaces::kPartBytes <= kYoungBytes);
constexpr size_t kMaxStrideWords = (size_t{64} << 20) / kWordBytes;
constexpr size_t kSlackWords = 4 * abi::kAllocationSlackBytes / kWordBytes;

// A nursery starts cold, in small pages, so that a small job stays small. Once it is busy it moves to huge
// ones, which save misses of the TLB, and of a cache that is indexed by physical address.
constexpr size_t kColdWords = kHugePageWords;
constexpr uint64_t kBusyWords = (uint64_t{64} << 20) / kWordBytes;

}  // namespace

Spaces::Spaces(size_t evaluators, size_t limit_bytes)
    : young(kYoungBytes, kYoungBytes),
      stride_words(std::min(kMaxStrideWords, (kPartWords / evaluators - kColdWords) & ~(kHugePageWords - 1))),
      allocators(evaluators),
      old(evaluators, limit_bytes) {
  for (size_t i = 0; i < evaluators; ++i) {
    allocators[i].top = allocators[i].nursery = nurseries() + i * kColdWords;
    allocators[i].room_words = kColdWords - kSlackWords;
  }
  young.use_huge_pages(kPartBytes + evaluators * kColdWords * kWordBytes, 2 * kPartBytes);
}

size_t Spaces::empty_nursery(size_t evaluator) {
  Allocator& allocator = allocators[evaluator];
  const size_t words = allocator.top - allocator.nursery;
  allocator.allocated_words += words;
  uint64_t* warm = nurseries() + allocators.size() * kColdWords + evaluator * stride_words;
  const bool is_cramped = words >= allocator.room_words / 2;
  if (allocator.nursery != warm && (is_cramped || allocator.allocated_words > kBusyWords)) {
    allocator.nursery = warm;
    allocator.room_words = stride_words - kSlackWords;
  }
  allocator.top = allocator.nursery;
  return words;
}

}  // namespace lazuli::heap
