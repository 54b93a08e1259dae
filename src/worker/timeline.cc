#include "worker/timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

#include "code/code_place.h"
#include "heap/world.h"

namespace lazuli::worker {

Duration Timeline::Totals::busy() const {
  return (*this)[Activity::kEvaluating] + (*this)[Activity::kCollecting] + (*this)[Activity::kCommunicating];
}

void Timeline::add(Activity activity, Time from, Time to) {
  if (to <= from) return;
  Lane& lane = lanes_[heap::this_evaluator()];
  const std::scoped_lock lock(lane.lock);
  end_wait(lane, from);
  add(lane, activity, from, to);
}

void Timeline::add(Lane& lane, Activity activity, Time from, Time to) const {
  from = std::max(from, start_);
  if (to <= from) return;
  const auto kind = static_cast<size_t>(activity);
  lane.totals.times[kind] += to - from;
  while (to - start_ >= lane.interval * static_cast<int64_t>(max_intervals_)) lane.coarsen();
  for (int64_t index = (from - start_) / lane.interval; from < to; ++index) {
    if (lane.intervals.size() <= static_cast<size_t>(index)) lane.intervals.resize(index + 1);
    const Time end = std::min(to, start_ + lane.interval * (index + 1));
    lane.intervals[index].shares.times[kind] += end - from;
    from = end;
  }
}

void Timeline::sample(uint32_t address) {
  Lane& lane = lanes_[heap::this_evaluator()];
  const std::scoped_lock lock(lane.lock);
  if (address != 0 && !lane.intervals.empty()) lane.intervals.back().address = address;
  const Duration evaluated = lane.totals[Activity::kEvaluating];
  lane.profile[address] += evaluated - std::exchange(lane.sampled, evaluated);
}

void Timeline::set_waiting(bool is_waiting, Time now) {
  for (Lane& lane : lanes_) {
    const std::scoped_lock lock(lane.lock);
    end_wait(lane, now);
    if (is_waiting) lane.waiting_since = now;
  }
}

void Timeline::end_wait(Time now) {
  Lane& lane = lanes_[heap::this_evaluator()];
  const std::scoped_lock lock(lane.lock);
  end_wait(lane, now);
}

void Timeline::end_wait(Lane& lane, Time now) const {
  if (const std::optional<Time> since = std::exchange(lane.waiting_since, std::nullopt))
    add(lane, Activity::kWaitingForData, *since, now);
}

void Timeline::Lane::coarsen() {
  std::vector<Interval> merged((intervals.size() + 1) / 2);
  for (size_t index = 0; index < intervals.size(); ++index) {
    const Interval& half = intervals[index];
    Interval& whole = merged[index / 2];
    for (size_t kind = 0; kind < totals.times.size(); ++kind)
      whole.shares.times[kind] += half.shares.times[kind];
    if (half.address != 0) whole.address = half.address;
  }
  intervals = std::move(merged);
  interval *= 2;
}

Timeline::Totals Timeline::totals() const {
  Totals sum;
  for (const Lane& lane : lanes_) {
    const std::scoped_lock lock(lane.lock);
    for (size_t kind = 0; kind < sum.times.size(); ++kind) sum.times[kind] += lane.totals.times[kind];
  }
  return sum;
}

Timeline::Totals Timeline::own_totals() const {
  const Lane& lane = lanes_[heap::this_evaluator()];
  const std::scoped_lock lock(lane.lock);
  return lane.totals;
}

size_t Timeline::evaluators_used() const {
  return std::ranges::count_if(lanes_, [](const Lane& lane) {
    const std::scoped_lock lock(lane.lock);
    return lane.totals[Activity::kEvaluating] > Duration{};
  });
}

void Timeline::encode(const std::string& node, wire::Tally& tally) const {
  for (size_t index = 0; index < lanes_.size(); ++index) {
    const Lane& lane = lanes_[index];
    const std::scoped_lock lock(lane.lock);
    if (lane.totals[Activity::kEvaluating] == Duration{}) continue;
    *tally.add_timelines() = lane.encode(lanes_.size() == 1 ? node : fmt::format("{}/{}", node, index));
  }
}

void Timeline::encode_profile(wire::Tally& tally) const {
  constexpr int kMostPlaces = 256;
  std::map<uint32_t, Duration> sums;
  for (const Lane& lane : lanes_) {
    const std::scoped_lock lock(lane.lock);
    for (const auto& [address, time] : lane.profile) sums[address] += time;
  }
  auto& profile = *tally.mutable_profile();
  profile.clear();
  if (const auto outside = sums.extract(0)) profile[0] = seconds(outside.mapped());
  Duration total{};
  for (const auto& [address, time] : sums) total += time;
  // Only the root knows which places belong to one function. So where there are too many, cheap ones pass
  // their time on to their neighbours, and no stretch of code gains or loses more than `least`.
  const Duration least = sums.size() > kMostPlaces ? total / kMostPlaces : Duration{};
  Duration passed_on{};
  for (const auto& [address, time] : sums) {
    if (time >= least) {
      profile[code::place_in_code(address)] += seconds(time);
    } else if ((passed_on += time) >= least) {
      profile[code::place_in_code(address)] += seconds(std::exchange(passed_on, {}));
    }
  }
  if (passed_on > Duration{}) profile[0] += seconds(passed_on);
}

wire::Timeline Timeline::Lane::encode(const std::string& name) const {
  wire::Timeline out;
  out.set_node(name);
  out.set_interval_ns(interval.count());
  for (const Interval& one : intervals) {
    const auto thousandths = [&](Activity activity) {
      return static_cast<uint32_t>(one.shares[activity] * 1000 / interval);
    };
    out.add_evaluating(thousandths(Activity::kEvaluating));
    out.add_collecting(thousandths(Activity::kCollecting));
    out.add_communicating(thousandths(Activity::kCommunicating));
    out.add_waiting_for_data(thousandths(Activity::kWaitingForData));
    out.add_waiting_for_turn(thousandths(Activity::kWaitingForTurn));
    out.add_places(one.address == 0 ? 0 : code::place_in_code(one.address));
  }
  return out;
}

double threads_at_work(const wire::Timeline& timeline, int index) {
  if (index >=
      std::min({timeline.evaluating_size(), timeline.collecting_size(), timeline.waiting_for_turn_size()}))
    return 0;
  return (timeline.evaluating(index) + timeline.collecting(index) + timeline.waiting_for_turn(index)) /
         1000.0;
}

Occupancy::Occupancy(const wire::Tally& total) {
  for (const wire::Timeline& timeline : total.timelines())
    interval_ns = std::max(interval_ns, timeline.interval_ns());
  for (const wire::Timeline& timeline : total.timelines()) {
    const double weight = static_cast<double>(timeline.interval_ns()) / static_cast<double>(interval_ns);
    for (int i = 0; i < timeline.evaluating_size(); ++i) {
      const size_t index = i * timeline.interval_ns() / interval_ns;
      threads.resize(std::max(threads.size(), index + 1));
      threads[index] += threads_at_work(timeline, i) * weight;
    }
  }
}

}  // namespace lazuli::worker
