// When to collect, and what: the size of the nurseries, and when a collection is a major one. Times count
// only while several threads run, so a simulation is repeatable. journal/collector.md has the measurements.
//
// Not thread-safe, but for note_lasting() and the accessors.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "heap/collection.h"

namespace lazuli::heap {

class Pacing {
 public:
  struct Timing {
    Duration running{};  // Since the last collection.
    Duration stopped{};
  };

  // `nursery_bytes` is 0 unless it is fixed. In a simulation, one thread acts as all the evaluators.
  Pacing(size_t nursery_bytes, size_t limit_bytes, size_t evaluators, size_t threads);

  [[nodiscard]] size_t nursery_bytes() const { return nursery_bytes_; }
  // Of the old space, beyond which a major collection cannot wait.
  [[nodiscard]] size_t threshold_bytes() const {
    return std::min(threshold_bytes_ + lasting_bytes_.load(std::memory_order_relaxed),
                    std::max(threshold_bytes_, limit_bytes_));
  }
  [[nodiscard]] bool is_near_limit() const { return live_bytes_ + root_bytes_ > limit_bytes_ / 4 * 3; }
  [[nodiscard]] size_t lasting_bytes() const { return lasting_bytes_.load(std::memory_order_relaxed); }
  void note_lasting(size_t bytes) { lasting_bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  void expect_growth(size_t bytes) { note_lasting(expected_bytes_ = bytes); }
  // The free pages that are worth keeping after a major collection.
  [[nodiscard]] size_t spare_bytes() const {
    return std::max(spare_bytes_ + live_bytes_, expected_bytes_) - live_bytes_;
  }

  [[nodiscard]] Collection::Plan plan(bool must_be_major, size_t old_bytes, bool has_helpers) const;
  void note(const Collection::Plan& plan, const Collection::Result& result, size_t old_before_bytes,
            const Timing& timing);

 private:
  [[nodiscard]] OldSpace::InPlace what_stays(size_t old_bytes, bool has_helpers) const;
  [[nodiscard]] bool is_worth_tidying(size_t old_bytes) const;
  void plan_next_major(const Collection::Result& result, size_t old_before_bytes);
  size_t stop_at_limit(size_t growth_bytes);
  size_t earn_room();
  void judge_survivors(const Tally& tally, bool is_major);
  void update_major_credit(size_t garbage_bytes);
  [[nodiscard]] size_t fitting_bytes(const Collection::Plan& plan) const;
  void resize_lone_nursery();
  void resize_shared_nursery(const Timing& timing);

  const bool is_nursery_fixed_;
  const size_t limit_bytes_;
  const size_t evaluators_;
  const size_t threads_;
  size_t nursery_bytes_;
  size_t lone_bytes_;  // What it is while one thread runs.
  const size_t most_shared_bytes_;
  size_t shared_bytes_;  // What it is while several do.
  size_t threshold_bytes_;
  std::atomic<size_t> lasting_bytes_ = 0;
  size_t spare_bytes_ = 0;
  size_t expected_bytes_ = 0;
  size_t recent_peak_bytes_ = 0;
  size_t major_credit_bytes_ = 0;
  size_t traced_bytes_ = 0;   // By all major collections.
  uint64_t short_steps_ = 0;  // In a row: those between major collections that would pass the limit.
  // These four are of the last major collection.
  size_t live_bytes_ = 0;
  size_t root_bytes_ = 0;
  bool did_fresh_survive_ = false;
  double allocated_since_bytes_ = 0;  // By the average busy evaluator.
  size_t survivor_words_ = 0;
  int early_promotions_ = 0;  // Collections that are yet to promote early.
  Timing recent_;
  int recent_count_ = 0;
  // Recent means.
  double minor_copied_bytes_ = 0;
  double mean_live_bytes_ = 0;
  double busy_ = 1;  // How many nurseries' worth is allocated between collections.
};

}  // namespace lazuli::heap
