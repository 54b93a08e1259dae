#include "sched/remote/ballast.h"

#include <algorithm>
#include <utility>

#include "graph/names/leaves.h"
#include "machine/spill/bales.h"
#include "policy/placement.h"
#include "sched/local/thunks.h"

namespace lazuli::sched {
namespace {

constexpr size_t kBytesPerObject = 16;
constexpr size_t kLeastDepth = 8;
constexpr size_t kMaxWeighings = 4096;

}  // namespace

void Ballast::on_placed(Value thunk, bool is_arrival) {
  if (!SparkQueue::is_waiting(thunk)) return;
  if (is_arrival) sparks_to_learn_ = policy::kSparksLearnt;
  placements_[thunk.header().low()] += is_arrival ? policy::kPlacementsToJudge : 1;
  unplaced_.erase(thunk.header().low());
  const uint32_t code = thunk.header().low();
  lists_to_watch_ = policy::kSparksWatched;
  if (!is_listed(code)) sparks_to_watch_ = policy::kSparksWatched;
}

// One spark that its maker enters unseen can draw a whole subtree, so a kind that follows its data is watched
// for as long as that takes a small part of the time.
void Ballast::on_shown(uint32_t code, Duration took) {
  const int64_t earned = follows_data(code) ? took / policy::kWorkPerLook : 0;
  const auto renew = [](std::atomic<int64_t>& left, int64_t more) {
    const int64_t before = left.load(std::memory_order_relaxed);
    const int64_t after = std::clamp<int64_t>(before + more - 1, 0, policy::kSparksWatched);
    if (after != before) left.store(after, std::memory_order_relaxed);
  };
  renew(lists_to_watch_, earned);
  renew(sparks_to_watch_, is_listed(code) ? 0 : earned);
}

// The short lists of a tree's nodes are many, and write nothing.
void Ballast::on_list(uint32_t code, size_t length) {
  constexpr size_t kLeastShards = 8;
  Lists& lists = lists_[slot_of(code)];
  if (length < kLeastShards) length = 0;
  if (lists.code != code) lists.code = code;
  const bool is_steady = length > 0 && lists.length == length;
  if (lists.length != length) lists.length = length;
  if (lists.is_steady != is_steady) lists.is_steady = is_steady;
}

bool Ballast::leads_to_others(Value thunk) const {
  return has_sown_ && recursions_.contains(thunk.header().low()) && reads_absent_data(thunk, kLongLook);
}

bool Ballast::is_free_to_go(Value spark, Value sibling) {
  return weigh(spark, sibling, policy::kLightObjects) < policy::kLightObjects && !is_spread(spark, sibling);
}

bool Ballast::seldom_leaves(uint32_t code) const {
  const auto unplaced = unplaced_.find(code);
  return unplaced != unplaced_.end() && unplaced->second > policy::kSparksWatched;
}

// The spark that begins a walk often has code of its own. Those that it makes must not wait to be learnt, or
// a thief takes the first and largest of them.
void Ballast::on_spark(Value thunk) {
  inputs_.of(thunk, {});
  if (sparks_to_learn_ > 0) {
    --sparks_to_learn_;
    placements_[thunk.header().low()] += policy::kPlacementsToJudge;
  }
}

bool Ballast::follows_data(uint32_t code) const {
  const auto placed = placements_.find(code);
  return has_given_ || has_sown_ ||
         (placed != placements_.end() && placed->second >= policy::kPlacementsToJudge);
}

// Most such sparks are entered by their maker long before they could go, and weighing one stops every thread.
bool Ballast::holds_at_first(uint32_t code) const {
  constexpr size_t kLightInARow = 8;
  if (!policy::kBallast || !follows_data(code)) return false;
  const auto light = light_.find(code);
  return light == light_.end() || light->second < kLightInARow;
}

bool Ballast::holds(const SparkQueue::Group& group, Duration each, bool is_thief_idle, Time now) {
  // The size of an input that has been spilled is not known. The group's may add up to a heap.
  if (has_spilled_ &&
      heap_.limit_bytes() / kBytesPerObject / (group.size() + group.gone()) >
          policy::affordable_objects(each, group.size() / heap_.evaluators(), now - group.made_at()) &&
      is_spilled(group))
    return true;
  if (!policy::kBallast) return false;
  // A thief would get the top of a tree, and fetch the plots that lie here.
  if (leads_to_others(group.thunk())) return true;
  const bool follows = policy::kBallast.applies(follows_data(group.code()));
  if (holds_at_first(group.code()) && group.size() == 1 && now < group.made_at() + policy::kLeastBallastWait)
    return true;
  if (weighings_.size() >= kMaxWeighings) weighings_.clear();
  Weighing& weighing = weighings_[group.number()];
  if (!weighing.objects || weighing.gone != group.gone()) {
    const size_t objects = weigh(group.thunk(), group.sibling(), policy::kLightObjects);
    const bool is_lazy = is_lazy_tree(group, objects);
    const bool is_free =
        objects < policy::kLightObjects ||
        (!follows && !has_spilled_ && !is_spread(group.thunk(), group.sibling()) && !is_lazy);
    if (follows) is_free ? ++light_[group.code()] : light_[group.code()] = 0;
    weighing = {is_free ? 0ns : clock_.processor_time(), group.gone(), is_free ? 0 : objects, is_lazy, now};
    // The same, where the first child lies here and has hidden the others from a short look.
    if (has_sown_ && recursions_.contains(group.code()) && is_spread(group.thunk(), group.sibling()))
      weighing.objects = SIZE_MAX;
  }
  if (*weighing.objects == 0) return false;
  if (!is_thief_idle) return true;
  if (now >= weighing.next) {
    const Duration wait = clock_.processor_time() - weighing.first_processor_time;
    const size_t affordable = policy::affordable_objects(each, group.size() / heap_.evaluators(), wait) /
                              (weighing.is_lazy ? policy::kLazyPrice : 1);
    // A list is longer than a short look shows.
    if (*weighing.objects <= affordable)
      weighing.objects =
          weigh(group.thunk(), group.sibling(), std::min(affordable + 1, policy::kMostWeighingSteps));
    const bool stays = *weighing.objects > affordable;
    weighing.next = stays ? now + std::max(wait / 2, policy::kLeastBallastWait) : kNever;
  }
  return weighing.next != kNever;
}

size_t Ballast::heavy_objects(const SparkQueue::Group& group) const {
  const auto weighing = weighings_.find(group.number());
  return weighing == weighings_.end() ? 0 : weighing->second.objects.value_or(0);
}

// The search stops every thread, and a node that has made one gift has a bale for good.
bool Ballast::is_spilled(const SparkQueue::Group& group) {
  if (unspilled_.contains({group.number(), group.gone()})) return false;
  if (machine::leads_to_spilled(inputs_.of(group.thunk(), group.sibling()))) return true;
  if (unspilled_.size() >= kMaxWeighings) unspilled_.clear();
  unspilled_.emplace(group.number(), group.gone());
  return false;
}

// The first spark of a walk is wanted before any of its kind has gone anywhere.
bool Ballast::is_spread(Value spark, Value sibling) {
  const std::span<const Value> inputs = inputs_.of(spark, sibling);
  pending_.assign(inputs.begin(), inputs.end());
  for (size_t next = 0; next < pending_.size(); ++next) {
    const Value value = pending_[next];
    if (!value.is_evaluated()) {
      if (value.kind() == Kind::Remote && next >= inputs.size()) return true;
      continue;
    }
    for (const Value field : value.pointers()) {
      if (pending_.size() >= policy::kSearchedObjects) break;
      if (!follow(field).is_immediate()) pending_.push_back(follow(field));
    }
  }
  return false;
}

// It would move in packets, with a name for each thunk. Its first leaf speaks for the others.
bool Ballast::is_lazy_tree(const SparkQueue::Group& group, size_t objects) {
  if (objects < 2 * policy::kLightObjects) return false;
  if (has_sown_) return true;
  if (group.size() > 1 || is_listed(group.code())) return false;
  return std::ranges::any_of(inputs_.of(group.thunk(), {}), [](Value value) {
    for (size_t depth = 0; depth < policy::kLightObjects && value.is_evaluated(); ++depth) {
      const auto next = std::ranges::find_if_not(value.pointers(), graph::is_leaf, follow);
      if (next == value.pointers().end()) return false;
      value = follow(*next);
      if (SparkQueue::is_waiting(value)) return depth > kLeastDepth;
    }
    return false;
  });
}

// A placeholder stands for a part that has been lost, and will be made again here.
size_t Ballast::weigh(Value spark, Value sibling, size_t most_steps) {
  size_t steps = most_steps;
  size_t bytes = 0;
  for (const Value input : inputs_.of(spark, sibling)) {
    if (!input.is_evaluated() && input.kind() == Kind::Remote)
      bytes += policy::kLightObjects * kBytesPerObject;
    bytes += estimate_.bytes_behind(input, steps);
  }
  return std::max(most_steps - steps, bytes / kBytesPerObject);
}

}  // namespace lazuli::sched
