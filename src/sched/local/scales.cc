#include "sched/local/scales.h"

#include <algorithm>
#include <cmath>

namespace lazuli::sched {
namespace {

// Sparks that have been entered stay in their queue for a while. So a group is sampled, about this often for
// all of the job's weight.
constexpr double kSamples = 4096;
constexpr size_t kMostSamples = 1024;
constexpr float kLeastRemembered = 1.0F / 2048;
constexpr size_t kMostLoans = 256;

}  // namespace

Scales::Left Scales::weigh(const Sparks& sparks, const Tasks& tasks) {
  Left left;
  sparks.for_each([&](const Rank& rank, std::span<const SparkQueue::Spark> siblings) {
    const double whole = static_cast<double>(siblings.size()) * rank.weight.value();
    const auto samples =
        std::min({static_cast<size_t>(std::ceil(whole * kSamples)), siblings.size(), kMostSamples});
    for (size_t i = 0; i < samples; ++i) {
      const Value thunk = siblings[(2 * i + 1) * siblings.size() / (2 * samples)].thunk;
      if (SparkQueue::is_waiting(thunk)) left.waiting += whole / static_cast<double>(samples);
    }
  });
  for (const TaskRecord* task : tasks.all()) {
    // It waits for its own sparks, or for another task that has entered the one that it was to run.
    if (Tasks::is_blocked(*task) && (!task->lists.empty() || !task->grain)) continue;
    left.running += task->lists.innermost(task->rank.weight).value();
  }
  return left;
}

void Scales::remember(Value thunk, const Weight& weight) {
  if (SparkQueue::is_waiting(thunk) && weight.value() >= kLeastRemembered && loans_.size() < kMostLoans)
    loans_.push_back({thunk, weight.value()});
}

Rank Scales::rank_of(Value thunk) const {
  Rank rank = Rank::awaited();
  if (!SparkQueue::is_waiting(thunk)) return rank;
  const auto loan = std::ranges::find(loans_, thunk, [](const Loan& one) { return follow(one.thunk); });
  if (loan != loans_.end()) rank.weight = {loan->weight};
  return rank;
}

void Scales::sweep(heap::Collector& collector) {
  for (Loan& loan : loans_) {
    if (!collector.survives(loan.thunk) || follow(loan.thunk).is_evaluated()) loan.weight = 0;
  }
  std::erase_if(loans_, [](const Loan& loan) { return loan.weight == 0; });
}

}  // namespace lazuli::sched
