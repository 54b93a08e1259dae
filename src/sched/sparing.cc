// What a Scheduler wants from other nodes, and what it gives them.
//
// A thief gets the shallowest sparks that suit its appetite. An idle one takes any, so a search that visits
// everything is split near its top. A busy one takes only sparks that come before its own work, so the nodes
// drift towards the work that a search for the first solution needs next.
#include <algorithm>
#include <utility>

#include "sched/roster.h"
#include "sched/scheduler.h"

namespace lazuli::sched {
namespace {

using Wish = Appetite::Kind;

// A batch should run this long, to pay for its messages.
constexpr Duration kBatchTime = 4ms;
// And up to this long, if the list has this many such batches for every node.
constexpr Duration kLongBatchTime = 20ms;
constexpr size_t kPartsPerNode = 8;
// For this long after sleepers are woken, many thieves are expected, so each gets less of a short list.
constexpr Duration kCrowdTime = 2ms;

// When a search ends, each node has wasted about a batch. So a batch of earlier work is this part of the
// search's age.
constexpr int kReorderParts = 48;
constexpr Duration kLeastReorderTime = 3ms;

// Keeping to the order of smaller sparks costs more than it saves.
constexpr Duration kLeastReorderedSpark = 250us;
// The first sparks of a list are often far larger than the mean, and the end of the search may wait for them.
// So there a batch has two sparks, and one more for every so many that have left the list.
constexpr size_t kGonePerSpark = 8;
// In a large roster, a thief takes this part of a list, to pass on.
constexpr size_t kLargeRosterParts = 8;
constexpr size_t kMaxBatchSparks = 4096;
// Beside the cost of its sparks: mostly the time that its lender may have to wait for it.
constexpr Duration kCostOfLoan = 600us;
// Of each further loan from the same list, whose waits overlap.
constexpr Duration kCostOfNextLoan = 200us;
// Sparks that seem too small to move still go this often, in case they have grown.
constexpr Duration kTinyLoanInterval = 10ms;
constexpr Duration kLongestTinyLoanInterval = 200ms;
constexpr Duration kLongestPause = 5s;  // After one that the lender had to wait for.
constexpr int kTinyLoanParts = 20;      // Of the lender's time, they take one part in so many.
constexpr size_t kTinyLoanSparks = 16;

// A node that is truly idle would have come by then.
constexpr Duration kWaitForIdleThief = 20ms;

// With more sparks than this, a batch may span groups.
constexpr size_t kManySparks = 256;

}  // namespace

Appetite Scheduler::appetite(Duration round_trip, Time now) {
  const Tasks::Outlook outlook = tasks_.outlook();
  Backlog long_ones{outlook.long_ones, outlook.least_long_run};
  size_t urgent = tasks_.waiting(Band::kUrgent);
  Duration ran{};
  for (size_t evaluator = 0; evaluator < evaluators_.size(); ++evaluator) {
    const TaskRecord* task = tasks_.held_by(evaluator);
    if (task == nullptr) continue;
    ran += task->ran;
    if (Tasks::band(*task) == Band::kUrgent) ++urgent;
    if (Tasks::band(*task) == Band::kLong)
      long_ones = {long_ones.count + 1, std::min(long_ones.least_run, task->ran_alone)};
  }
  if (admission_time() > now || urgent >= evaluators_.size()) return {};
  const size_t ready = tasks_.ready();
  const auto width = static_cast<int64_t>(evaluators_.size());
  if (ready < evaluators_.size() && sparks_.earliest() == nullptr)
    return {tasks_.stalled() >= evaluators_.size() - ready && !are_sparks_short() ? Wish::kStalled
                                                                                  : Wish::kIdle};
  if (long_ones.count > 0 && long_ones.count + urgent == ready && ready >= evaluators_.size()) {
    const bool has_short =
        sparks_.shallowest([&](const Group& group) { return may_start(group, long_ones); }) != nullptr;
    return has_short || own().owed_to_long > Duration{} ? Appetite{}
                                                        : Appetite{Wish::kShort, longest_beside(long_ones)};
  }

  const Duration time_to_steal = 2 * round_trip + kBatchTime / 8;
  if (const Duration each = last_spark_time_; each > Duration{} && ready <= evaluators_.size()) {
    const Duration left = each * static_cast<int64_t>(sparks_.size() + ready) - ran;
    if (left < time_to_steal * width && ran < 4 * kBatchTime * width) return {Wish::kSoon};
  }
  const std::optional<Rank> rank = is_ordered(now) ? rank_after(time_to_steal * width) : std::nullopt;
  return rank ? Appetite{Wish::kEarlier, {}, *rank} : Appetite{};
}

// Where this node will be in the order once it has worked for so long.
std::optional<Rank> Scheduler::rank_after(Duration time) {
  const Group* last = nullptr;
  sparks_.earliest([&](const Group& group) {
    last = &group;
    const std::optional<Duration> each = expected_time(group);
    return !each || (time -= *each * static_cast<int64_t>(group.size())) < Duration{};
  });
  return last == nullptr ? std::nullopt : std::optional(last->rank());
}

std::optional<Rank> Scheduler::earliest_spare(Time now) {
  const Group* group = find_spare({Wish::kEarlier, {}, Rank::last()}, now);
  return group == nullptr ? std::nullopt : std::optional(group->rank());
}

Duration Scheduler::reorder_time(Time now) const {
  return std::clamp((now - calm_since_.load()) / kReorderParts, kLeastReorderTime, kLongBatchTime);
}

bool Scheduler::is_worth_reordering(const Group& group, Time now) const {
  const std::optional<Duration> each = expected_time(group);
  return !each ||
         (*each * static_cast<int64_t>(group.size()) >= reorder_time(now) && *each > kLeastReorderedSpark);
}

Duration Scheduler::cost_of_loan(const Group& group) const {
  return !group.is_borrowed() && group.number() == last_lent_group_ ? kCostOfNextLoan : kCostOfLoan;
}

bool Scheduler::is_worth_lending(const Group& group, Duration each, size_t count) const {
  return (each - lending_cost_.each(group.key())) * static_cast<int64_t>(count) > cost_of_loan(group);
}

bool Scheduler::suits(const Group& group, const Appetite& appetite, Time now) const {
  const std::optional<Duration> each = expected_time(group);
  if (sparks_.is_too_new(group, now)) return false;
  const auto half = static_cast<int64_t>((group.size() + 1) / 2);
  switch (appetite.kind) {
    case Wish::kNone:
      return false;
    case Wish::kShort:
      return each && *each < appetite.longest;
    case Wish::kEarlier:
      return group.rank().is_before(appetite.before) && is_worth_reordering(group, now);
    case Wish::kSoon:
      if (group.is_borrowed() && each && *each * half < kBatchTime) return false;
      break;
    case Wish::kStalled:
      if (sparks_.size() < kManySparks && now - group.made_at() < kWaitForIdleThief) return false;
      break;
    case Wish::kIdle:
      break;
  }
  return !each || is_worth_lending(group, *each, half) || (!group.is_borrowed() && now >= next_tiny_loan_);
}

const SparkQueue::Group* Scheduler::find_spare(const Appetite& appetite, Time now) {
  // This node would be idle itself.
  const size_t kept =
      evaluators_.size() - (appetite.kind == Wish::kSoon ? 0 : std::min(tasks_.ready(), evaluators_.size()));
  if (sparks_.size() <= kept) return nullptr;
  const auto is_suitable = [&](const Group& group) {
    return suits(group, appetite, now) && !ballast_.holds(group, now);
  };
  if (pipelines_.has_producers()) {
    const Group* consumer = sparks_.shallowest(
        [&](const Group& group) { return !pipelines_.is_producer(group) && is_suitable(group); });
    if (consumer != nullptr || appetite.kind != Wish::kIdle) return consumer;
  }
  if (is_wasteful(now)) {
    const Group* earliest = sparks_.earliest(
        [&](const Group& group) { return is_suitable(group) && is_worth_reordering(group, now); });
    if (earliest != nullptr) return earliest;
  }
  return sparks_.shallowest(is_suitable);
}

void Scheduler::on_waited(Duration time, Time now) {
  if (is_on_trial_)
    next_tiny_loan_ = std::min(std::max(next_tiny_loan_, now) + kTinyLoanParts * time, now + kLongestPause);
}

void Scheduler::set_has_sleepers(bool has_sleepers, Time now) {
  if (has_sleepers_ != has_sleepers && has_sleepers_.exchange(has_sleepers) && !has_sleepers)
    sleepers_woke_at_ = now;
}

bool Scheduler::has_spare(Time now) { return find_spare({Wish::kIdle}, now) != nullptr; }

size_t Scheduler::batch_size(const Group& group, bool is_scattered, const Appetite& appetite, size_t nodes,
                             size_t thieves, Time now) {
  const bool is_hungry = appetite.kind != Wish::kEarlier && appetite.kind != Wish::kShort;
  const size_t available = is_scattered ? sparks_.size() : group.size();
  const size_t least =
      is_hungry && nodes > Roster::kLarge ? std::max<size_t>(available / kLargeRosterParts, 1) : 1;
  std::optional<Duration> each = expected_time(group);
  if (!each && is_scattered) each = grains_.mean_at_any_depth(group.code());
  if (!each) return least;

  const auto sparks_in = [&](Duration time) -> size_t { return time / std::max(*each, Duration{1}); };
  const bool keeps_order = !is_hungry || is_wasteful(now);
  const size_t wanted = keeps_order ? sparks_in(reorder_time(now))
                                    : std::clamp(available / (kPartsPerNode * nodes), sparks_in(kBatchTime),
                                                 sparks_in(kLongBatchTime));
  if (now < sleepers_woke_at_ + kCrowdTime) thieves = std::max(thieves, nodes / 2);
  const size_t fair = std::max((available + thieves - 1) / thieves, sparks_in(kCostOfNextLoan) + 1);
  const size_t safe = is_ordered(now) && !group.is_borrowed() ? 2 + group.gone() / kGonePerSpark : wanted;
  const size_t count = std::clamp(std::min({wanted, fair, safe}), least, (available + 1) / 2);
  is_on_trial_ = !is_worth_lending(group, *each, (available + 1) / 2);
  if (!is_on_trial_) return count;
  const Duration cost = lending_cost_.each(group.key());
  const size_t trial =
      std::clamp<size_t>(kTinyLoanInterval / kTinyLoanParts / cost, 1, std::min(count, kTinyLoanSparks));
  next_tiny_loan_ = now + std::clamp(kTinyLoanParts * cost, kTinyLoanInterval, kLongestTinyLoanInterval);
  return trial;
}

Batch Scheduler::spare(const Appetite& appetite, size_t nodes, size_t thieves, Time now) {
  Batch batch;
  const Group* group = find_spare(appetite, now);
  if (group == nullptr) return batch;
  const bool is_scattered =
      group->size() == 1 && sparks_.size() > kManySparks && appetite.kind != Wish::kEarlier;
  const size_t count =
      std::min(batch_size(*group, is_scattered, appetite, nodes, thieves, now), kMaxBatchSparks);
  const Grains::Key key = group->key();
  batch.is_own = !group->is_borrowed();
  last_lent_group_ = group->number();
  do {
    move_to(batch, *group, count - batch.thunks.size());
    if (!is_scattered) break;
    group = sparks_.shallowest([&](const Group& candidate) { return candidate.code() == key.code; });
  } while (group != nullptr && batch.thunks.size() < count);
  if (batch.thunks.empty()) return batch;
  const Duration each = grains_.mean(key).value_or(Duration{});
  lending_cost_.on_lent(key, batch.thunks.size());
  smooth_loans_ = each == Duration{} || each > 2 * lending_cost_.each(key) ? smooth_loans_ + 1 : 0;
  return batch;
}

void Scheduler::move_to(Batch& batch, const Group& group, size_t count) {
  Batch::Run run{group.rank()};
  taken_.clear();
  sparks_.take(group, count, taken_);
  for (const SparkQueue::Spark& spark : taken_) {
    if (leave_for_data(run.rank, spark.thunk)) continue;
    batch.thunks.push_back(spark.thunk);
    ++run.count;
  }
  if (run.count > 0) batch.runs.push_back(std::move(run));
}

}  // namespace lazuli::sched
