#include "sched/ballast.h"

#include <algorithm>
#include <utility>

namespace lazuli::sched {
namespace {

// The first spark to use an input that all share is also sent to it.
constexpr size_t kPlacementsToJudge = 2;
// To pack, unpack, name and collect.
constexpr Duration kCostOfByte = 20ns;
constexpr size_t kLightObjects = 256;
// After each placement. Each costs a few microseconds.
constexpr size_t kSparksWatched = 256;
constexpr size_t kMaxWeighings = 4096;

}  // namespace

void Ballast::on_placed(Value thunk, bool is_arrival) {
  if (!SparkQueue::is_waiting(thunk)) return;
  has_new_arrival_ = has_new_arrival_ || (is_arrival && !follows_data(thunk.header().low()));
  placements_[thunk.header().low()] += is_arrival ? kPlacementsToJudge : 1;
  unplaced_.erase(thunk.header().low());
  sparks_to_watch_ = kSparksWatched;
}

bool Ballast::seldom_leaves(uint32_t code) const {
  const auto unplaced = unplaced_.find(code);
  return unplaced != unplaced_.end() && unplaced->second > kSparksWatched;
}

// The spark that begins a walk often has code of its own. Those that it makes must not wait to be learnt, or
// a thief takes the first and largest of them.
void Ballast::on_spark(uint32_t code) {
  if (std::exchange(has_new_arrival_, false)) placements_[code] += kPlacementsToJudge;
  if (expects_placement()) --sparks_to_watch_;
}

bool Ballast::follows_data(uint32_t code) const {
  const auto placed = placements_.find(code);
  return placed != placements_.end() && placed->second >= kPlacementsToJudge;
}

bool Ballast::holds(const SparkQueue::Group& group, Time now) {
  if (!follows_data(group.code())) return false;
  if (weighings_.size() >= kMaxWeighings) weighings_.clear();
  const auto [entry, is_new] = weighings_.try_emplace(group.number());
  Weighing& weighing = entry->second;
  if (is_new) weighing = {clock_.processor_time(), is_heavy(group.thunk(), group.sibling()) ? now : kNever};
  if (now >= weighing.next) {
    const Duration worked = clock_.processor_time() - weighing.first_processor_time;
    const Duration left = kCostOfByte * static_cast<int64_t>(heap_.old_bytes()) - worked;
    weighing.next = left > Duration{} ? now + left : kNever;
  }
  return weighing.next != kNever;
}

bool Ballast::is_heavy(Value thunk, Value sibling) {
  pending_.assign(1, thunk);
  for (size_t count = 0; !pending_.empty();) {
    const Value object = pending_.back();
    pending_.pop_back();
    for (const Value field : object.pointers()) {
      const Value value = follow(field);
      if (value.is_immediate()) continue;
      if (object == thunk && SparkQueue::is_waiting(sibling) &&
          std::ranges::count(sibling.pointers(), value, follow) > 0)
        continue;
      // Its part has been lost, and will be made again here.
      if (object == thunk && !value.is_evaluated() && value.kind() == Kind::Remote) return true;
      if (!value.is_evaluated()) continue;
      if (++count > kLightObjects) return true;
      pending_.push_back(value);
    }
  }
  return false;
}

}  // namespace lazuli::sched
