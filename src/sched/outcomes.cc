// One run of a task on the calling evaluator, and what follows from it.
#include <algorithm>
#include <mutex>
#include <utility>

#include "sched/scheduler.h"
#include "sched/thunks.h"

namespace lazuli::sched {
namespace {

using machine::Outcome;

// For other nodes, a run may be cut short by a spark once in this long, and a few times in a row.
constexpr Duration kPromptLookCost = 250us;
constexpr Duration kPromptLookCredit = 500us;
constexpr Duration kLongCredit = 20ms;
// What starting a spark costs.
constexpr Duration kStartTime = 500ns;
constexpr Duration kLeastRepayment = 50us;
// After a spark that has taken this long, a look at the ready tasks costs little.
constexpr Duration kShortestLooking = 20us;
constexpr size_t kMaxTimings = 32;

}  // namespace

bool Scheduler::run_slice(TaskRecord& task, Time& now) {
  Evaluator& self = own();
  // Code that allocates nothing would hide new sparks until the next tick.
  const bool shows_evaluators =
      idle_.load(std::memory_order_relaxed) > sparks_.size_of(heap::this_evaluator()) &&
      allowance_.may_show_sparks(now);
  const bool shows_nodes = has_sleepers_ && now >= next_prompt_look_.load();
  const bool shows = shows_evaluators || shows_nodes || ballast_.expects_placement();
  if (self.hides_sparks.load(std::memory_order_relaxed) == shows)
    self.hides_sparks.store(!shows, std::memory_order_relaxed);
  machine_.set_yields_at_spark(shows);
  const Outcome outcome = machine_.run_slice(task.id);
  machine_.set_yields_at_spark(false);
  const Time start = std::exchange(now, clock_.after_work(now, machine_.safe_points_passed()));
  const Duration took = now - start;

  self.worked.store(self.worked.load(std::memory_order_relaxed) + took, std::memory_order_relaxed);
  if (!task.is_root) self.unpaid_work += std::max(took - kStartTime, Duration{});
  if (self.unpaid_work >= kLeastRepayment) allowance_.repay(std::exchange(self.unpaid_work, {}), now);
  share_with_long(Tasks::band(task), took);

  const bool made_sparks = machine_.sparks().size() > 0;
  if (made_sparks) publish_sparks(task, took, now);
  if (made_sparks && shows_nodes)
    next_prompt_look_ = std::max(next_prompt_look_.load(), now - kPromptLookCredit) + kPromptLookCost;
  if (outcome.kind == Outcome::Kind::Yielded && evaluators_.size() > 1 && !self.hides_sparks &&
      !machine_.was_interrupted() && !machine_.heap().should_stop())
    allowance_.charge(now);

  if (outcome.kind == Outcome::Kind::Finished || outcome.kind == Outcome::Kind::Failed) {
    on_ended(task, outcome, took);
  } else if (machine_.task(task.id).state == machine::Task::State::Abandoned) {
    tasks_.lose();
    call_loop();
  } else if (outcome.kind == Outcome::Kind::Attempting) {
    tasks_.begin_attempt(outcome, took, made_sparks);
  } else {
    if (outcome.kind == Outcome::Kind::Blocked && outcome.value.kind() != Kind::Remote && task.grain &&
        !task.has_blocked)
      allowance_.charge(now);
    if (outcome.kind == Outcome::Kind::NeedsInput) call_loop();
    task.attempter == nullptr ? tasks_.account(outcome, took, made_sparks)
                              : tasks_.account_attempt(outcome, took, made_sparks, now);
    if (tasks_.held() == nullptr) self.next_look = now;
  }
  const bool was_free = tasks_.held() == nullptr;
  tasks_.wake(/*takes_one=*/true);
  if (was_free && tasks_.held() != nullptr) self.next_look = now;
  if (tasks_.has_news()) call_loop();
  return !machine_.was_interrupted() && !machine_.heap().needs_collection();
}

void Scheduler::publish_sparks(TaskRecord& task, Duration took, Time now) {
  const std::span<const machine::Spark> made = machine_.sparks().all();
  Stamp creator = Tasks::stamp(task);
  creator.ran += took;
  sparks_.add_made(made, task.rank, task.sparks_made, {now, creator});
  if (has_peers_ || is_recovering_) note_sparks(made, task.rank, task.sparks_made);
  if (task.is_root) listener_.on_root_sparked(made, task.rank);
  task.sparks_made += made.size();
  machine_.sparks().clear();
  if (idle_ > 0) listener_.on_work();
  if (has_sleepers_) call_loop();
}

// The loop sees one spark of each kind, and all those that it may recall or send to their data.
void Scheduler::note_sparks(std::span<const machine::Spark> made, const Rank& parent, uint64_t serial) {
  constexpr size_t kMaxSamples = 64;
  std::vector<Notes::Spark>& notes = notes_.own().made;
  const bool notes_all = is_recovering_ || ballast_.expects_placement();
  bool is_pressing = false;
  for (size_t i = 0; i < made.size(); ++i) {
    const bool matters = notes_all || reads_named_data(made[i].thunk);
    const bool is_sample = (i == 0 || made[i].code != made[i - 1].code) && notes.size() < kMaxSamples;
    if (matters || is_sample) notes.push_back({made[i].thunk, parent.child(made[i].depth_words, serial + i)});
    is_pressing = is_pressing || matters;
  }
  if (is_pressing) call_loop();
}

void Scheduler::on_ended(TaskRecord& task, const Outcome& outcome, Duration took) {
  if (task.attempter != nullptr) return tasks_.end_attempt(outcome, took);
  Evaluator& self = own();
  notes_.own().started.reset();
  if (task.grain) {
    const Duration total = task.ran.load(std::memory_order_relaxed) + took;
    if (total > kShortestLooking) self.next_look = {};
    if (self.key == *task.grain) self.expected = (3 * self.expected.value_or(total) + total) / 4;
    if (!self.timings.empty() && self.timings.back().key == *task.grain) {
      self.timings.back().total += total;
      ++self.timings.back().count;
    } else if (self.timings.size() < kMaxTimings) {
      self.timings.push_back({*task.grain, total, 1});
    }
  }
  if (task.grain && outcome.kind == Outcome::Kind::Finished) {
    self.search_kind.on_result(outcome.value);
    self.result_samples.on_result(outcome.value);
    if (has_peers_ && heap::this_evaluator() == 0) listener_.on_spark_ended(outcome.value);
  }
  if (task.is_root) {
    root_value_ = {machine_.heap(), outcome.value};
    root_end_ = outcome.kind;
    call_loop();
  }
  tasks_.end();
}

// A long task may be endless, or it may be the longest leaf of the search. So such tasks get half of the
// time.
void Scheduler::share_with_long(Band band, Duration took) {
  Duration& owed = own().owed_to_long;
  if (band == Band::kLong) {
    owed = std::max(owed - took, -kLongCredit);
  } else if (band == Band::kRanked && tasks_.waiting(Band::kLong) > 0) {
    owed = std::min(owed + took, kLongCredit);
  }
}

// Shares what the evaluator has learnt of its sparks.
void Scheduler::report() {
  Evaluator& self = own();
  if (self.timings.empty()) return;
  const std::scoped_lock guard(timing_lock_);
  for (const Timing& timing : self.timings) {
    grains_.record(timing.key, timing.total / static_cast<int64_t>(timing.count), timing.count);
    if (timing_.count == 0 || timing.key.depth_words < timing_.key.depth_words) timing_ = {timing.key};
    if (timing_.key != timing.key) continue;
    timing_.total += timing.total;
    timing_.count += timing.count;
  }
  self.timings.clear();
  self.expected = grains_.mean(self.key);
  if (may_stop_early_ != self.search_kind.may_stop_early())
    may_stop_early_ = self.search_kind.may_stop_early();
}

Scheduler::Timing Scheduler::take_timing() {
  const std::scoped_lock guard(timing_lock_);
  return std::exchange(timing_, {});
}

ResultSamples::Counts Scheduler::result_samples() const {
  ResultSamples::Counts counts;
  for (const Evaluator& evaluator : evaluators_) evaluator.result_samples.add_to(counts);
  return counts;
}

Duration Scheduler::worked() const {
  Duration most{};
  for (const Evaluator& evaluator : evaluators_) most = std::max(most, evaluator.worked.load());
  return most;
}

void Scheduler::call_loop() {
  if (!needs_settling_ && !needs_settling_.exchange(true)) listener_.on_attention();
}

void Scheduler::offer_work() {
  if (idle_ > 0 && (tasks_.waiting() > 0 || !sparks_.empty())) listener_.on_work();
}

}  // namespace lazuli::sched
