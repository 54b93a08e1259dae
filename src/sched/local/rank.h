// Where a piece of work stands in the order in which one processor would do it.
//
// Note [Ranks]
// A task makes a spark with its stack at some depth. Of two sparks that are both still waiting, the one made
// deeper will be needed sooner, and at equal depth, as in a list of sparks, the older will. A rank has one
// such step for each task between the job's root and the spark. Ranks compare like words in a dictionary, so
// a task comes before its own sparks. They are guesses, and affect only speed. See also
// Note [Lists made by recursion].
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "sched/local/weight.h"

namespace lazuli::sched {

// See Note [Sowing].
struct Plot {
  float weight = 0;  // Of each. 0 if the work is not sown.
  float number = 0;  // Of the one in which the work begins.
};

struct Rank {
  static constexpr int kSerialBits = 40;
  // Below this level, the last step is replaced.
  static constexpr size_t kMaxSteps = 24;

  absl::InlinedVector<uint64_t, 4> steps;
  // The stack that one processor would have here. Shallow work is usually large.
  uint64_t depth_words = 0;
  // These two have no part in the order.
  Weight weight;
  Plot plot;

  static constexpr uint64_t step(uint64_t stack_words, uint64_t serial) {
    constexpr uint64_t kDeepest = (uint64_t{1} << (64 - kSerialBits)) - 1;
    return (kDeepest - std::min(stack_words, kDeepest)) << kSerialBits |
           (serial & ((uint64_t{1} << kSerialBits) - 1));
  }

  // For work that someone already waits for: before every spark.
  static Rank awaited() { return {{0}, 0}; }

  static Rank last() { return {{UINT64_MAX}, 0}; }

  [[nodiscard]] Rank child(uint64_t stack_words, uint64_t serial, const Weight& part = {}) const {
    Rank rank = *this;
    rank.weight = part;
    if (plot.weight > 0) rank.plot.number += rank.plots();
    if (rank.steps.size() == kMaxSteps) rank.steps.pop_back();
    rank.steps.push_back(step(stack_words, serial));
    rank.depth_words += stack_words;
    return rank;
  }

  // That of the spark so many later in its list.
  [[nodiscard]] Rank sibling(size_t later) const {
    Rank rank = *this;
    rank.steps.back() += later;
    if (plot.weight > 0) rank.plot.number += static_cast<float>(later) * plots();
    return rank;
  }

  [[nodiscard]] uint64_t serial() const { return steps.back() & ((uint64_t{1} << kSerialBits) - 1); }
  // Of work that is sown.
  [[nodiscard]] float plots() const { return weight.value() / plot.weight; }
  // Whether so much weight is near enough to a plot's, or more.
  static bool fills(float weight, float plot_weight) { return weight > 0.7F * plot_weight; }

  [[nodiscard]] bool is_before(const Rank& other) const { return steps < other.steps; }
};

}  // namespace lazuli::sched
