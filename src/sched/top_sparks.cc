#include "sched/top_sparks.h"

#include <algorithm>
#include <mutex>

namespace lazuli::sched {
namespace {

constexpr size_t kMaxSample = 256;

}  // namespace

void TopSparks::add(std::span<const machine::Spark> made) {
  const std::scoped_lock guard(lock_);
  const uint64_t first = std::exchange(made_, made_ + made.size());
  while (sample_.size() * stride_ < made_) {
    sample_.push_back(made[sample_.size() * stride_ - first].thunk);
    if (sample_.size() < kMaxSample) continue;
    for (size_t i = 0; i < kMaxSample / 2; ++i) sample_[i] = sample_[2 * i];
    sample_.resize(kMaxSample / 2);
    stride_ *= 2;
  }
}

TopSparks::Counts TopSparks::count(uint64_t all) {
  const heap::Heap::Access access(heap_);
  const std::scoped_lock guard(lock_);
  const auto done = std::ranges::count_if(sample_, [](Value spark) { return follow(spark).is_evaluated(); });
  return {all, all - std::min(all, made_) + made_ * done / std::max<size_t>(sample_.size(), 1)};
}

void TopSparks::sweep(heap::Collector& collector) {
  for (Value& spark : sample_) {
    if (!spark.is_immediate() && (!collector.survives(spark) || spark.is_evaluated())) spark = {};
  }
}

}  // namespace lazuli::sched
