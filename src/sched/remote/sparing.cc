#include "sched/remote/sparing.h"

#include <algorithm>
#include <utility>

#include "policy/lending.h"
#include "policy/stealing.h"
#include "sched/members/roster.h"

namespace lazuli::sched {
namespace {

using Wish = Appetite::Kind;

Duration times(Duration time, size_t count) { return time * static_cast<int64_t>(count); }

}  // namespace

Duration Sparing::delay() const { return round_trip_ + policy::kMessageHandling; }

Duration Sparing::batch_time() const {
  return std::max(policy::kLeastBatchTime, policy::kBatchRoundTrips * round_trip_);
}

Appetite Sparing::appetite(Time now) {
  const Scheduler::Load load = scheduler_.load();
  const size_t width = scheduler_.evaluators();
  const auto wish = [&](Wish kind, Duration longest = {}, Rank before = {}) {
    return Appetite{
        kind,
        longest,
        std::move(before),
        width,
        width - std::min(load.ready, width - 1),
        kind == Wish::kEarlier ? std::vector<Grains::Key>{} : scheduler_.tasks().stalls().held(now)};
  };
  if (scheduler_.admission_time() > now || load.urgent >= width) return {};
  if (is_presumed_slow_ && load.ready + scheduler_.tasks().stalled() >= width) return {};
  const auto is_free = [&](const Group& group) { return !scheduler_.is_held(group, now); };
  if (load.ready < width && sparks_.earliest(is_free) == nullptr) return wish(Wish::kIdle);
  if (load.backlog.count > 0 && load.backlog.count + load.urgent == load.ready && load.ready >= width) {
    const auto may_start = [&](const Group& group) { return scheduler_.may_start(group, load.backlog); };
    if (load.is_long_due || sparks_.shallowest(may_start) != nullptr) return {};
    return wish(Wish::kShort, scheduler_.longest_beside(load.backlog));
  }

  const Duration to_cover = times(2 * round_trip_ + policy::kMessageHandling, width);
  if (const Duration each = scheduler_.spark_time(); each > Duration{} && load.ready <= width) {
    const Duration left = times(each, sparks_.size() + load.ready) - load.ran;
    if (left < to_cover && load.ran < times(4 * batch_time(), width)) return wish(Wish::kSoon);
  }
  const std::optional<Rank> rank =
      scheduler_.is_ordered(now) ? rank_after(2 * round_trip_ + policy::kMessageHandling) : std::nullopt;
  return rank ? wish(Wish::kEarlier, {}, *rank) : Appetite{};
}

// Where this node will be in the order once its evaluators have worked for so long.
std::optional<Rank> Sparing::rank_after(Duration time) {
  Duration left = time;
  size_t evaluator = 0;
  std::optional<Rank> last;
  const Group* reached = sparks_.earliest([&](const Group& group) {
    if (std::exchange(evaluator, group.evaluator()) != group.evaluator()) left = time;
    last = group.rank();
    const std::optional<Duration> each = scheduler_.expected_time(group);
    return !each || (left -= times(*each, group.size())) < Duration{};
  });
  return reached != nullptr ? reached->rank() : last;
}

bool Sparing::is_worth_reordering(const Group& group, Time now) const {
  const std::optional<Duration> each = scheduler_.expected_time(group);
  return !each ||
         (times(*each, group.size()) >= scheduler_.reorder_time(now) && *each > policy::kLeastReorderedSpark);
}

// The waits for further loans from one list overlap with the first.
bool Sparing::is_worth_lending(const Group& group, Duration each) const {
  if (!policy::kPrices) return true;
  const bool is_further = !group.is_borrowed() && group.number() == last_lent_group_;
  const Duration price = delay() / (is_further ? 2 : 1);
  const size_t turns = (group.size() - 1) / (2 * scheduler_.evaluators()) + 1;
  return times(each - policy::kCostOfSpark, turns) > price;
}

// A thief could only wait with it. But it may have much to do before it needs that input, so a list that is
// not getting on here is lent all the same.
bool Sparing::is_premature(const Group& group, Time now) const {
  return policy::kAwaitingInputs && now < group.made_at() + times(batch_time(), group.gone() + 1) &&
         heap_.would_wait(group.thunk(), group.sibling());
}

// The other nodes would finish the whole list before a slow thief had finished one spark, and then wait.
bool Sparing::would_end_last(const Group& group, Duration each, const Appetite& appetite) const {
  constexpr Duration kLeastSpark = 100ms;
  constexpr double kMargin = 2;  // It may get one that is longer than the mean, or two at once.
  const auto others = static_cast<double>((nodes_ - 1) * scheduler_.evaluators());
  return appetite.slowness > 1 && each >= kLeastSpark &&
         static_cast<double>(group.size()) < kMargin * (appetite.slowness - 1) * others;
}

// See Note [Hands]. The first sparks' hands may have been made by their readers.
bool Sparing::awaits_hands(const Group& group) {
  graph::Hands& hands = heap_.hands();
  const Duration each = scheduler_.grains().mean_at_any_depth(group.code()).value_or(Duration{});
  const size_t end = group.gone() + group.size();
  const Deal last = deal_.group == group.number() ? deal_ : Deal{};
  if (hands.are_being_dealt(group.code())) return group.gone() >= last.first;
  if (group.is_borrowed() || last.end == end || !SparkQueue::is_waiting(group.sibling()) ||
      (each > Duration{} && !is_worth_lending(group, each)) || !hands.are_due(group.sibling(), group.thunk()))
    return false;
  deal_ = {group.number(), std::max(last.end, group.gone()), end};
  std::vector<Value> sparks;
  for (const SparkQueue::Spark& spark : group.sparks().last(end - deal_.first)) {
    if (SparkQueue::is_waiting(spark.thunk)) sparks.push_back(spark.thunk);
  }
  hands.deal(sparks, each);
  return hands.are_being_dealt(group.code()) && group.gone() >= deal_.first;
}

bool Sparing::suits(const Group& group, const Appetite& appetite, Time now) {
  if (is_premature(group, now) || std::ranges::count(appetite.held, group.key()) > 0 ||
      std::ranges::count(appetite.held, Stalls::any_depth(group.code())) > 0)
    return false;
  const std::optional<Duration> each = scheduler_.expected_time(group);
  if (awaits_hands(group) || (each && would_end_last(group, *each, appetite))) return false;
  if (nodes_ > 1 && (!each || is_worth_lending(group, *each)) &&
      heap_.is_forcing(group.thunk(), group.sibling(), group.number()))
    return false;
  if (scheduler_.ballast().holds(group, scheduler_.likely_time(group), appetite.kind == Wish::kIdle, now))
    return false;
  switch (appetite.kind) {
    case Wish::kNone:
      return false;
    case Wish::kShort:
      return each && *each < appetite.longest;
    case Wish::kEarlier:
      return group.rank().is_before(appetite.before) && is_worth_reordering(group, now);
    case Wish::kSoon:
      if (group.is_borrowed() && each &&
          times(*each, (group.size() + 1) / 2) < times(batch_time(), scheduler_.evaluators()))
        return false;
      break;
    case Wish::kIdle:
      break;
  }
  if (!each) return true;
  // A mean says little of one spark. Its own wait says how long its siblings are taking.
  const Duration waited = group.is_borrowed()
                              ? Duration{}
                              : std::max(now - group.made_at(), Duration{}) / policy::kSiblingWaitParts;
  return is_worth_lending(group, std::max(*each, waited / static_cast<int64_t>(group.size() + group.gone())));
}

const SparkQueue::Group* Sparing::find_spare(const Appetite& appetite, Time now) {
  // Or this node would be idle itself.
  const size_t width = scheduler_.evaluators();
  const size_t kept =
      width - (appetite.kind == Wish::kSoon ? 0 : std::min(scheduler_.tasks().ready(), width));
  if (sparks_.size() <= kept) return nullptr;
  bool has_held = false;
  const Group* group = find_among(
      [&](const Group& candidate) {
        const bool is_held = scheduler_.is_held(candidate, now);
        has_held = has_held || is_held;
        return !is_held && suits(candidate, appetite, now);
      },
      appetite, now);
  // A job widens only from nodes that are getting on.
  if (group != nullptr || !has_held || (appetite.is_new && scheduler_.tasks().root() == nullptr))
    return group;
  return find_among([&](const Group& candidate) { return suits(candidate, appetite, now); }, appetite, now);
}

const SparkQueue::Group* Sparing::find_among(Sparks::Filter is_suitable, const Appetite& appetite, Time now) {
  if (const Pipelines& pipelines = scheduler_.pipelines(); pipelines.has_producers()) {
    const Group* consumer = sparks_.shallowest(
        [&](const Group& group) { return !pipelines.is_producer(group) && is_suitable(group); });
    if (consumer != nullptr || appetite.kind != Wish::kIdle) return consumer;
  }
  if (appetite.kind == Wish::kEarlier || scheduler_.is_wasteful(now)) {
    const Group* earliest = sparks_.earliest(
        [&](const Group& group) { return is_suitable(group) && is_worth_reordering(group, now); });
    if (earliest != nullptr) return earliest;
  }
  return sparks_.shallowest(is_suitable);
}

size_t Sparing::batch_size(const Group& group, bool is_scattered, const Appetite& appetite, size_t thieves,
                           Time now) const {
  const bool is_hungry = appetite.kind != Wish::kEarlier && appetite.kind != Wish::kShort;
  const size_t available = is_scattered ? sparks_.size() : group.size();
  if (now < sleepers_woke_at_ + policy::kCrowdTime + 2 * round_trip_) thieves = std::max(thieves, nodes_ / 2);
  const size_t share = (available + thieves - 1) / thieves;
  size_t least = std::min(appetite.idle, share);
  if (is_hungry && nodes_ > Roster::kLarge) least = std::max(least, available / policy::kLargeRosterParts);
  // Each batch of those costs a range of every result. But a slow node must not begin a whole node's share.
  if (is_hungry && !is_scattered && appetite.slowness <= 1 && group.code() == scheduler_.column_code() &&
      !scheduler_.is_ordered(now))
    least = std::max(least, available / nodes_);
  const size_t most = std::min((available + 1) / 2, policy::kMaxBatchSparks);
  std::optional<Duration> each = scheduler_.expected_time(group);
  if (!each && is_scattered) each = scheduler_.grains().mean_at_any_depth(group.code());
  if (!each) return std::min(least, most);

  const auto sparks_in = [&](Duration time) -> size_t {
    return times(time, appetite.evaluators) / std::max(*each, 1ns);
  };
  const size_t wanted =
      !is_hungry || scheduler_.is_ordered(now)
          ? sparks_in(std::max(scheduler_.reorder_time(now), 2 * round_trip_))
          : std::clamp(available / (policy::kPartsPerNode * nodes_), sparks_in(batch_time()),
                       sparks_in(policy::kLongBatches * batch_time()));
  const size_t fair = std::max(share, sparks_in(policy::kMessageHandling / 2) + 1);
  const bool is_risky = scheduler_.is_ordered(now) && !group.is_borrowed();
  const size_t safe = is_risky ? 2 * appetite.evaluators + group.gone() / policy::kGonePerSpark : wanted;
  return std::min(std::max(std::min({wanted, fair, safe}), least), most);
}

Batch Sparing::spare(const Appetite& appetite, size_t thieves, Time now) {
  Batch batch;
  const Group* group = find_spare(appetite, now);
  if (group == nullptr) return batch;
  const bool is_scattered =
      group->size() == 1 && sparks_.size() > policy::kManySparks && appetite.kind != Wish::kEarlier;
  const size_t count = batch_size(*group, is_scattered, appetite, thieves, now);
  const Grains::Key key = group->key();
  batch.is_own = !group->is_borrowed();
  last_lent_group_ = group->number();
  do {
    move_to(batch, *group, count - batch.thunks.size());
    if (!is_scattered) break;
    group = sparks_.shallowest([&](const Group& candidate) { return candidate.code() == key.code; });
  } while (group != nullptr && batch.thunks.size() < count);
  return batch;
}

void Sparing::move_to(Batch& batch, const Group& group, size_t count) {
  Batch::Run run{group.rank()};
  taken_.clear();
  sparks_.take(group, count, taken_);
  for (const SparkQueue::Spark& spark : taken_) {
    const Value sibling = (&spark == &taken_.front() ? taken_.back() : taken_.front()).thunk;
    if (scheduler_.leave_for_data(run.rank, spark.thunk, sibling)) continue;
    batch.thunks.push_back(spark.thunk);
    ++run.count;
  }
  if (run.count > 0) batch.runs.push_back(std::move(run));
}

}  // namespace lazuli::sched
