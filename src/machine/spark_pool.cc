#include "machine/spark_pool.h"

namespace lazuli::machine {
namespace {

// Also skips aliases.
bool is_unentered(Value& thunk) {
  thunk = follow(thunk);
  return !thunk.is_evaluated() && thunk.header().is_thunk();
}

}  // namespace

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
