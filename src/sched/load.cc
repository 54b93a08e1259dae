// What the loop asks of a Scheduler in order to deal with other nodes.
#include <algorithm>

#include "policy/stealing.h"
#include "sched/scheduler.h"

namespace lazuli::sched {

Scheduler::Load Scheduler::load() const {
  Load load{.ready = tasks_.ready(),
            .urgent = tasks_.waiting(Band::kUrgent),
            .backlog = backlog(tasks_.outlook(), nullptr),
            .is_long_due = evaluators_.front().owed_to_long > Duration{}};
  load.has_demanded = load.urgent > 0;
  for (size_t evaluator = 0; evaluator < evaluators_.size(); ++evaluator) {
    const TaskRecord* task = tasks_.held_by(evaluator);
    if (task == nullptr) continue;
    load.ran += task->ran;
    load.has_demanded = load.has_demanded || Tasks::urgency(*task) == Urgency::kDemanded;
    if (Tasks::band(*task) == Band::kUrgent) ++load.urgent;
    if (Tasks::band(*task) == Band::kLong)
      load.backlog = {load.backlog.count + 1, std::min(load.backlog.least_run, task->ran_alone)};
  }
  return load;
}

Duration Scheduler::reorder_time(Time now) const {
  return std::clamp((now - calm_since_.load()) / policy::kReorderParts, policy::kLeastReorderTime,
                    policy::kLongestReorderTime);
}

Duration Scheduler::worked() const {
  Duration most{};
  for (const Evaluator& evaluator : evaluators_) most = std::max(most, evaluator.worked.load());
  return most;
}

Duration Scheduler::all_worked() const {
  Duration sum{};
  for (const Evaluator& evaluator : evaluators_) sum += evaluator.worked.load();
  return sum;
}

Duration Scheduler::longest_task() const {
  return std::ranges::max_element(evaluators_, {}, &Evaluator::longest_task)->longest_task;
}

ResultSamples::Counts Scheduler::result_samples() const {
  ResultSamples::Counts counts;
  for (const Evaluator& evaluator : evaluators_) evaluator.result_samples.add_to(counts);
  return counts;
}

}  // namespace lazuli::sched
