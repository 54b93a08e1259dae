#include "machine/spark_pool.h"

#include <algorithm>

namespace lazuli::machine {
namespace {

// Also skips aliases.
bool is_unentered(Value& thunk) {
  thunk = follow(thunk);
  return !thunk.is_evaluated() && thunk.header().is_thunk();
}

}  // namespace

void SparkPool::add_log(const uint64_t* cell, uintptr_t stack_base) {
  const auto first = static_cast<ptrdiff_t>(sparks_.size());
  uint64_t count = created();
  for (; cell != nullptr;
       cell = reinterpret_cast<const uint64_t*>(cell[0])) {  // NOLINT(performance-no-int-to-ptr)
    ++count;
    const Value thunk = follow(Value{cell[1]});
    if (thunk.is_evaluated()) continue;
    if (const Header header = thunk.header(); header.is_thunk())
      sparks_.push_back({thunk, header.low(), static_cast<uint32_t>((stack_base - cell[2]) / 8)});
  }
  created_.store(count, std::memory_order_relaxed);
  std::reverse(sparks_.begin() + first, sparks_.end());
}

std::optional<Value> SparkPool::scout() {
  return is_unentered(scout_) ? std::optional(scout_) : std::nullopt;
}

void SparkPool::sweep(const heap::Collector& collector) {
  if (!collector.survives(scout_)) scout_ = {};
  size_t kept = collector.is_major() ? 0 : first_young_;
  first_young_ = kept;
  for (Spark spark : std::span(sparks_).subspan(kept)) {
    if (!collector.survives(spark.thunk) || !is_unentered(spark.thunk)) continue;
    if (first_young_ == kept && !collector.is_young(spark.thunk)) ++first_young_;
    sparks_[kept++] = spark;
  }
  sparks_.resize(kept);
}

}  // namespace lazuli::machine
