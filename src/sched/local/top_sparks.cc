#include "sched/local/top_sparks.h"

#include <algorithm>
#include <mutex>

namespace lazuli::sched {
namespace {

constexpr size_t kMaxSample = 256;
constexpr ptrdiff_t kLeastList = 4;

}  // namespace

void TopSparks::add(std::span<const machine::Spark> made) {
  const std::scoped_lock guard(lock_);
  const uint64_t first = std::exchange(made_, made_ + made.size());
  while (sample_.size() * stride_ < made_) {
    sample_.push_back(made[sample_.size() * stride_ - first]);
    if (sample_.size() < kMaxSample) continue;
    for (size_t i = 0; i < kMaxSample / 2; ++i) sample_[i] = sample_[2 * i];
    sample_.resize(kMaxSample / 2);
    stride_ *= 2;
  }
}

TopSparks::Counts TopSparks::count(uint64_t all) {
  const heap::Heap::Access access(heap_);
  const std::scoped_lock guard(lock_);
  const auto is_done = [](const machine::Spark& spark) { return follow(spark.thunk).is_evaluated(); };
  uint32_t deepest = UINT32_MAX;
  for (const machine::Spark& spark : sample_) {
    if (spark.depth_words < deepest && !is_done(spark) &&
        std::ranges::count(sample_, spark.depth_words, &machine::Spark::depth_words) >= kLeastList)
      deepest = spark.depth_words;
  }
  uint64_t deeper = 0;
  uint64_t undone = 0;
  for (const machine::Spark& spark : sample_) {
    deeper += spark.depth_words > deepest ? 1 : 0;
    undone += spark.depth_words <= deepest && !is_done(spark) ? 1 : 0;
  }
  const auto scaled = [&](uint64_t count) { return made_ * count / std::max<size_t>(sample_.size(), 1); };
  const uint64_t counted = deeper > 0 ? scaled(sample_.size() - deeper) : std::max(all, made_);
  return {counted, counted - scaled(undone)};
}

void TopSparks::sweep(heap::Collector& collector) {
  for (machine::Spark& sampled : sample_) {
    Value& spark = sampled.thunk;
    if (!spark.is_immediate() && (!collector.survives(spark) || spark.is_evaluated())) spark = {};
  }
}

}  // namespace lazuli::sched
