#include "sched/local/stalls.h"

#include <algorithm>

#include "policy/placement.h"

namespace lazuli::sched {

// Short sparks that do not stall seldom write.
void Stalls::note_start(Count& count, size_t width, Duration each, Time now) {
  constexpr Duration kPrecision = 1ms;
  if (count.tasks >= width) ++count.extra_starts;
  if (count.tasks + 1 < width && now < count.last_start.load() + kPrecision) return;
  count.last_start.store(now, std::memory_order_relaxed);
  count.each.store(each, std::memory_order_relaxed);
}

void Stalls::on_started(Grains::Key kind, Duration each, Time now) {
  note_start(counts_[slot_of(kind)], width_, each, now);
  note_start(counts_[slot_of(any_depth(kind.code))], width_, each, now);
  note_start(all_, policy::kStalledKindsAtOnce * width_, each, now);
}

void Stalls::on_stalled(Grains::Key kind) {
  Count& count = counts_[slot_of(kind)];
  count.code = kind.code;
  count.depth_words = kind.depth_words;
  ++count.tasks;
  ++all_.tasks;
}

void Stalls::on_resumed(Grains::Key kind) {
  --counts_[slot_of(kind)].tasks;
  --all_.tasks;
}

bool Stalls::on_ended(Grains::Key kind) {
  if (all_.extra_starts > 0) all_.extra_starts = 0;
  bool had_extra_starts = false;
  for (const Grains::Key key : {kind, any_depth(kind.code)}) {
    Count& count = counts_[slot_of(key)];
    if (count.extra_starts > 0 && count.extra_starts.exchange(0) > 0) had_extra_starts = true;
  }
  return had_extra_starts;
}

Time Stalls::release(const Count& count, size_t width) {
  if (count.tasks < width) return {};
  return count.last_start.load() + policy::stall_delay({count.tasks, width, count.extra_starts, count.each});
}

Time Stalls::first_release(Time now) const {
  if (size() < width_) return now;
  Time first = kNever;
  for (const Count& count : counts_) {
    if (const Time time = release(count, width_); time > now) first = std::min(first, time);
  }
  return first == kNever ? now : first;
}

std::vector<Grains::Key> Stalls::held(Time now) const {
  std::vector<Grains::Key> kinds;
  if (size() < width_) return kinds;
  for (const Count& count : counts_) {
    if (release(count, width_) > now) kinds.push_back({count.code, count.depth_words});
  }
  return kinds;
}

}  // namespace lazuli::sched
