// The branches of recursions that this node has lately stolen. The loop's; not thread-safe.
//
// A lender lets a spark go once it has weighed the input, and that decides for the whole branch. If the
// sparks inside it followed their data, they would all go back, and leave the thief idle.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "policy/placement.h"
#include "sched/local/rank.h"

namespace lazuli::sched {

class Loot {
 public:
  void add(uint32_t code, const Rank& rank) {
    if (branches_.size() == policy::kMostLootBranches) branches_.pop_front();
    branches_.push_back({code, rank});
  }

  // Whether the spark descends from a stolen one of its code.
  [[nodiscard]] bool has(uint32_t code, const Rank& rank) const {
    return std::ranges::any_of(branches_, [&](const Branch& branch) {
      const auto& steps = branch.rank.steps;
      return branch.code == code && steps.size() < rank.steps.size() &&
             std::equal(steps.begin(), steps.end(), rank.steps.begin());
    });
  }

 private:
  struct Branch {
    uint32_t code = 0;
    Rank rank;
  };

  std::deque<Branch> branches_;
};

}  // namespace lazuli::sched
