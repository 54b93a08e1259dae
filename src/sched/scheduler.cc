// Which task an evaluator runs next.
//
// Urgent tasks come first (see Note [Urgency]). Otherwise it goes on with its task, or starts its own
// earliest spark, and only now and then looks at what else there is: the earliest of the ready tasks and the
// sparks wins.
//
// Note [Started work]
// A task cannot move to another node, so the work that a node has started and not finished is a tail that the
// whole job may wait for. It is bounded in three ways:
//   - A spark displaces a ranked task only if it is earlier, and only while few are waiting.
//   - A spark starts while long tasks wait only if it should be far shorter than any of them has run. Each
//     further long task doubles that factor. An endless task passes any such mark, and a finite one ends, so
//     their number is logarithmic in their length.
//   - While sparks wait for an input, those like them start ever more slowly. See Note [Stalls].
#include "sched/scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "policy/placement.h"
#include "policy/threads.h"
#include "sched/local/thunks.h"

namespace lazuli::sched {
namespace {

// For the whole node. They cost only memory: a chain of them is the stack that one processor would have.
constexpr size_t kMaxBlocked = size_t{1} << 16;

}  // namespace

Scheduler::Scheduler(machine::Machine& machine, Clock& clock, Listener& listener, Time now)
    : machine_(machine),
      clock_(clock),
      listener_(listener),
      evaluators_(machine.heap().evaluators()),
      tasks_(machine, evaluators_.size()),
      sparks_(machine.heap(), evaluators_.size()),
      notes_(machine.heap(), evaluators_.size()),
      calm_since_(now),
      idle_(evaluators_.size()) {}

bool Scheduler::is_urgent() const {
  const TaskRecord* task = tasks_.held();
  return tasks_.waiting(Band::kUrgent) > 0 ||
         (task != nullptr && Tasks::urgency(*task) != Urgency::kSpeculative);
}

std::optional<uint32_t> Scheduler::code_address() const {
  const TaskRecord* task = tasks_.held();
  return task == nullptr ? std::nullopt : std::optional(machine_.task(task->id).stack.code_address());
}

std::optional<Duration> Scheduler::expected_time(const Group& group) const {
  // Their creator has been working through them. A spark is more like its siblings than like its cousins,
  // whose mean may also be out of date.
  const Duration lately = tasks_.ran_since(group.stamp()) / std::max<int64_t>(group.gone(), 1);
  if (const auto mean = grains_.mean(group.key())) return std::max(*mean, lately);
  return group.entered() < 2 || lately == Duration{} ? std::nullopt : std::optional(lately);
}

// The mean of a recursion's sparks says little of one, as that of a list's does. But its maker has been
// working on the other half. Until one of a list has ended, those that are running show the least.
Duration Scheduler::likely_time(const Group& group) const {
  constexpr int kLopsidedness = 2;
  constexpr int kMakerParts = 16;  // Its half may be the larger, and it may have lost its core.
  const bool is_list = group.size() > 1 || (group.is_borrowed() && group.gone() > 0);
  if (!is_list) return tasks_.ran_since(group.stamp()) / (kMakerParts * std::max<int64_t>(group.gone(), 1));
  if (const std::optional<Duration> each = expected_time(group)) return *each;
  Duration longest{};
  for (size_t evaluator = 0; evaluator < evaluators_.size(); ++evaluator) {
    const TaskRecord* task = tasks_.held_by(evaluator);
    if (task != nullptr && task->grain == group.key()) longest = std::max(longest, task->ran.load());
  }
  return longest / kLopsidedness;
}

Time Scheduler::admission_time() const {
  if (is_full_ || refused_ >= evaluators_.size()) return kNever;
  return std::max(allowance_.next_start(), has_peers_ ? tasks_.stalls().admission() : Time{});
}

Time Scheduler::next_start(Time now) const {
  const size_t held = held_sparks_.load(std::memory_order_relaxed);
  return std::max(admission_time(),
                  held > 0 && held == sparks_.size() ? tasks_.stalls().first_release(now) : now);
}

Scheduler::Backlog Scheduler::backlog(const Tasks::Outlook& outlook, const TaskRecord* held) const {
  if (held == nullptr || Tasks::band(*held) != Band::kLong)
    return {outlook.long_ones, outlook.least_long_run};
  return {outlook.long_ones + 1, std::min(outlook.least_long_run, held->ran_alone)};
}

Duration Scheduler::longest_beside(const Backlog& backlog) const {
  return backlog.least_run /
         (int64_t{policy::kShorterBy} << std::min<size_t>((backlog.count - 1) / evaluators_.size(), 32));
}

bool Scheduler::may_start(const Group& group, const Backlog& backlog) const {
  return backlog.count == 0 ||
         (!pipelines_.is_producer(group) &&
          expected_time(group).value_or(policy::kUnknownSparkTime) < longest_beside(backlog));
}

Time Scheduler::next_work(Time now) {
  if (tasks_.held() != nullptr) return now;
  // Whoever makes work after this sees that somebody wants it.
  const bool was_busy = !own().is_idle.load(std::memory_order_relaxed) && !own().is_idle.exchange(true);
  if (was_busy) {
    ++idle_;
  }
  if (tasks_.waiting() > 0) return now;
  const Time overdue = std::max(now, tasks_.next_overdue());
  if (!sparks_.empty())
    return tasks_.blocked() >= kMaxBlocked ? overdue : std::clamp(next_start(now), now, overdue);
  if ((ask_at_.load() <= now && ask_at_.exchange(kNever) != kNever) || (was_busy && ask_at_.load() == kNever))
    ask_for_sparks(now);
  return std::min(std::max(ask_at_.load(), now + 1ns), overdue);
}

void Scheduler::ask_for_sparks(Time now) {
  if (!allowance_.may_show_sparks(now)) return;
  for (size_t other = 0; other < evaluators_.size(); ++other) {
    std::atomic<bool>& hides_sparks = evaluators_[other].hides_sparks;
    if (hides_sparks.load(std::memory_order_relaxed) && hides_sparks.exchange(false))
      machine_.ask_for_sparks(other);
  }
}

void Scheduler::release() {
  tasks_.release();
  if (!own().is_idle.exchange(true)) ++idle_;
  if (tasks_.waiting() > 0) listener_.on_work();
}

Time Scheduler::run(Time now) {
  Evaluator& self = own();
  const bool is_loop = heap::this_evaluator() == 0;
  const Time end = now + (is_loop ? policy::kLoopBurst : policy::kBurst);
  do {
    if (machine_.heap().needs_collection() || machine_.heap().should_stop()) {
      machine_.safe_point();
      now = clock_.read(now);
    }
    tasks_.give_up_overdue(now);
    TaskRecord* task = choose(now);
    if (task == nullptr) break;
    if (self.is_idle.load(std::memory_order_relaxed)) {
      self.is_idle = false;
      --idle_;
    }
    offer_work(now);
    machine_.set_is_needed(Tasks::urgency(*task) == Urgency::kDemanded);
    if (!run_slice(*task, now)) break;
  } while (now < end && !(is_loop && needs_settling_));
  self.hides_sparks.store(false, std::memory_order_relaxed);
  share_batch(now);
  self.timings.report(grains_);
  if (std::exchange(self.has_results, false)) {
    if (may_stop_early_ != self.search_kind.may_stop_early())
      may_stop_early_ = self.search_kind.may_stop_early();
  }
  if (tasks_.held() == nullptr && sparks_.empty() && tasks_.waiting() == 0) start_scout(now);
  next_work(now);
  return now;
}

TaskRecord* Scheduler::choose(Time now) {
  TaskRecord* task = tasks_.held();
  const bool is_urgent = task != nullptr && Tasks::band(*task) == Band::kUrgent;
  // An idle evaluator gets the first chance. If the task that has woken it gave way, a consumer that has
  // caught up with its producer would take turns with it for every element.
  const bool defers = std::exchange(own().has_woken, false) && task != nullptr && idle_ > 0;
  if (tasks_.waiting(Band::kUrgent) > 0 && !defers && !tasks_.should_finish_held() &&
      (!is_urgent || task->ran_this_turn >= policy::kUrgentTurn ||
       (tasks_.has_fresh_urgent() && idle_ == 0))) {
    if (TaskRecord* urgent = tasks_.take(Band::kUrgent)) return urgent;
  }
  if (is_urgent) return task;
  if (task == nullptr && now < own().batch_ends) {
    std::optional<Sparks::Taken> spark = sparks_.take_batched();
    own().is_in_batch = spark.has_value();
    if (spark) return start(std::move(*spark), now);
  }
  share_batch(now);
  if (task != nullptr && now < own().next_look) return task;
  if (task == nullptr && sparks_.empty() && tasks_.waiting(Band::kLong) == 0)
    return tasks_.waiting(Band::kRanked) > 0 ? tasks_.take(Band::kRanked) : nullptr;
  if (task == nullptr && std::exchange(own().resumed_in_vain, false) && tasks_.waiting(Band::kLong) == 0 &&
      !has_peers_ && !is_wasteful(now) && admission_time() <= now && tasks_.blocked() < kMaxBlocked) {
    // The other ready tasks probably read the same results, which the waiting sparks are still to make.
    // With peers, a spark that is started here can no longer go to its data.
    if (std::optional<Sparks::Taken> spark = find_spark(nullptr, {}, now))
      return start(std::move(*spark), now);
  }
  if (now < own().next_look && tasks_.waiting() <= own().ranked_seen &&
      tasks_.stalls().first_release(now) == now) {
    std::optional<Sparks::Taken> spark = admission_time() <= now ? sparks_.take_own() : std::nullopt;
    if (spark) return start(std::move(*spark), now);
  }
  return look_around(now);
}

TaskRecord* Scheduler::look_around(Time now) {
  Evaluator& self = own();
  self.next_look = now + policy::kLookInterval;
  TaskRecord* const held = tasks_.held();
  const Tasks::Outlook outlook = tasks_.outlook();
  self.ranked_seen = outlook.ranked;
  const Backlog waiting_long = backlog(outlook, held);
  const bool holds_long = held != nullptr && Tasks::band(*held) == Band::kLong;
  const auto take = [&](Band band) {
    TaskRecord* task = tasks_.waiting(band) > 0 ? tasks_.take(band) : nullptr;
    return task == nullptr ? held : task;
  };
  const auto take_long = [&] {
    if (!holds_long) return take(Band::kLong);
    return held->ran_alone - policy::kLongTurn < outlook.least_long_run ? held : take(Band::kLong);
  };
  if (waiting_long.count > 0 && self.owed_to_long > Duration{}) return take_long();

  const bool holds_first =
      held != nullptr && !holds_long && !(outlook.earliest && outlook.earliest->is_before(held->turn_rank()));
  const Rank* first = holds_first ? &held->turn_rank() : (outlook.earliest ? &*outlook.earliest : nullptr);
  const size_t most_displaced =
      are_peers_at_work_ && !is_ordered(now) ? 1 : policy::kMaxDisplaced * evaluators_.size();
  // No other node can help with a task that makes no sparks. If all are needed, putting it off might leave it
  // for last.
  const bool may_displace =
      outlook.ranked < most_displaced && (!holds_first || held->sparks_made > 0 || is_ordered(now));
  if ((first == nullptr || may_displace) && admission_time() <= now && tasks_.blocked() < kMaxBlocked) {
    const size_t waiting = tasks_.stalls().first_release(now) > now ? sparks_.size() : 0;
    if (std::optional<Sparks::Taken> spark = find_spark(first, waiting_long, now))
      return start(std::move(*spark), now);
    if (first == nullptr && waiting != held_sparks_.load(std::memory_order_relaxed)) held_sparks_ = waiting;
  }
  if (first == nullptr) return take_long();
  return holds_first ? held : take(Band::kRanked);
}

std::optional<Sparks::Taken> Scheduler::find_spark(const Rank* before, const Backlog& backlog, Time now) {
  Evaluator& self = own();
  self.batch_ends = now + 2 * policy::kStolenTime;
  std::optional<Duration> ripe_after;
  if (now >= self.next_probe || (before == nullptr && sparks_.size_of(heap::this_evaluator()) == 0)) {
    ripe_after = reorder_time(now) / (is_ordered(now) ? policy::kOrderedRipeParts : policy::kRipeParts);
    self.next_probe = now + *ripe_after * 2;
  }
  const auto batch = [&](const Group& group) -> size_t {
    const std::optional<Duration> each = self.timings.expect(group.key(), grains_);
    if (!policy::kThreadBatches || !each) return 1;
    // Steals from one queue come one after another, so a short list ends soonest if all its steals take as
    // long as one batch.
    const double steals_each = seconds(policy::kStealTime) / std::max(seconds(*each), 1e-9);
    const auto least =
        static_cast<size_t>(std::lround(std::sqrt(static_cast<double>(group.size()) * steals_each)));
    const size_t share = group.size() / std::max<size_t>(idle_.load(std::memory_order_relaxed) + 1, 2);
    return std::min({static_cast<size_t>(policy::kStolenTime / std::max(*each, 1ns)), std::max(share, least),
                     policy::kMaxStolenSparks});
  };
  const auto is_free = [&](const Group& group) {
    // One that is earlier than a task that can run is needed sooner, whatever its kind waits for.
    return (before != nullptr || !is_held(group, now)) && may_start(group, backlog);
  };
  const auto is_consumer = [&](const Group& group) {
    return !pipelines_.is_producer(group) && is_free(group);
  };
  std::optional<Sparks::Taken> spark = sparks_.take({before, is_consumer, batch, now, ripe_after});
  if (spark || before != nullptr || !pipelines_.has_producers()) return spark;
  return sparks_.take({before, is_free, batch, now, {}});
}

void Scheduler::share_batch(Time now) {
  if (sparks_.share_batch()) offer_work(now);
}

TaskRecord* Scheduler::start(Sparks::Taken spark, Time now) {
  if (has_peers_ && may_leave(spark.thunk, spark.key.code, /*is_sample=*/false)) {
    notes_.own().refused.push_back({spark.thunk, std::move(spark.rank)});
    ++refused_;
    own().next_look = now;
    call_loop();
    return tasks_.held();
  }
  const Duration expected = own().timings.expect(spark.key, grains_).value_or(Duration{});
  const Duration known = last_spark_time_.load(std::memory_order_relaxed);
  if (has_peers_ && (expected > known * 5 / 4 || expected < known * 3 / 4)) last_spark_time_ = expected;
  if (has_peers_) tasks_.stalls().on_started(spark.key, expected, now);
  TaskRecord& task = tasks_.begin(spark.thunk, std::move(spark.rank));
  task.grain = spark.key;
  task.began_at = now;
  return &task;
}

// A long look is kept for samples, and for the kinds of spark that have left before.
bool Scheduler::may_leave(Value thunk, uint32_t code, bool is_sample) const {
  return policy::kFollowing && !ballast_.seldom_leaves(code) &&
         reads_absent_data(
             thunk, policy::kFollowing.applies(is_sample || ballast_.follows_data(code)) ? kLongLook : 0);
}

// The node has nothing to run or to give, and could make more sparks.
void Scheduler::start_scout(Time now) {
  const bool is_wanted =
      policy::kScouts.applies(has_sleepers_ || (evaluators_.size() > 1 && allowance_.may_show_sparks(now)));
  if (!is_wanted || is_full_ || drops_sparks_ ||
      machine_.heap().statistics().live_bytes >= policy::kMaxScoutingBytes)
    return;
  if (const std::optional<Value> scout = machine_.sparks().scout()) tasks_.begin(*scout, Rank::last());
}

}  // namespace lazuli::sched
