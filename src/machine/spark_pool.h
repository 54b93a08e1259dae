// The sparks that one evaluator has made and no scheduler has taken yet, oldest first. They are weak: a spark
// whose thunk has become garbage, or has been entered, disappears. None is dropped for lack of room; the live
// heap bounds the pool. Only its evaluator uses it, but for the two counts.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "code/object.h"
#include "heap/collector.h"
#include "machine/spark_log.h"
#include "machine/task.h"

namespace lazuli::machine {

class SparkPool {
 public:
  void add_log(const SparkLog::Run& run) {
    created_.store(created() + log_.read(run, sparks_), std::memory_order_relaxed);
  }

  // A scout is a thunk that makes more sparks, and must stay on this node. Only the last is kept, weakly too.
  void set_scout(Value thunk) { scout_ = thunk; }
  std::optional<Value> scout();

  // While a list is awaited, the end of one ends the run. end_list() returns whether it does.
  void set_awaits_list(bool awaits) { awaits_list_ = awaits; }
  bool end_list(size_t length) {
    list_length_ = length;
    return awaits_list_;
  }
  // The length of the list that was last ended, since the last call, or 0.
  size_t take_list() { return std::exchange(list_length_, 0); }

  [[nodiscard]] std::span<const Spark> all() const { return sparks_; }
  void clear() {
    sparks_.clear();
    first_young_ = 0;
  }

  [[nodiscard]] size_t size() const { return sparks_.size(); }
  [[nodiscard]] uint64_t created() const { return created_.load(std::memory_order_relaxed); }
  // Calls of `par`, including those on values.
  void add_pars(uint64_t count) { pars_.store(pars() + count, std::memory_order_relaxed); }
  [[nodiscard]] uint64_t pars() const { return pars_.load(std::memory_order_relaxed); }

  void sweep(const heap::Collector& collector);

 private:
  SparkLog log_;
  std::vector<Spark> sparks_;
  size_t first_young_ = 0;
  Value scout_;
  bool awaits_list_ = false;
  size_t list_length_ = 0;
  std::atomic<uint64_t> created_ = 0;
  std::atomic<uint64_t> pars_ = 0;
};

}  // namespace lazuli::machine
