// Learns which kinds of spark are the input of other sparks, as in `parMap g (parMap f xs)`. Such a producer
// is best left for its consumer to evaluate: its value is then used where it is made, and while it is young.
// So it is started or lent only when there is nothing else. Any evaluator may read it; note() is the loop's.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <utility>

#include "policy/lending.h"
#include "sched/local/spark_queue.h"

namespace lazuli::sched {

class Pipelines {
 public:
  void note(Value spark) {
    const uint32_t code = spark.header().low();
    if (std::exchange(last_code_, code) != code) sparked_.insert(code);
    if (!policy::kPipelines || sparked_.size() == 1) return;
    for (const Value variable : spark.pointers()) {
      const Value input = follow(variable);
      if (!SparkQueue::is_waiting(input) || input.header().low() == code) continue;
      if (sparked_.contains(input.header().low())) producers_.insert(input.header().low());
    }
  }

  [[nodiscard]] bool has_producers() const { return !producers_.empty(); }
  [[nodiscard]] bool is_producer(const SparkQueue::Group& group) const {
    return producers_.contains(group.code());
  }

 private:
  absl::flat_hash_set<uint32_t> sparked_;
  absl::flat_hash_set<uint32_t> producers_;
  uint32_t last_code_ = 0;
};

}  // namespace lazuli::sched
