#include "graph/repair/milestones.h"

namespace lazuli::graph {
namespace {

constexpr uint64_t kStepsPerStone = 256;
constexpr size_t kMaxRoads = 256;
constexpr size_t kMaxLegs = 4096;

// An object may have been given up for a placeholder.
bool is_gone(heap::Collector& collector, Value& object) {
  return !collector.survives(object) || !object.is_evaluated();
}

}  // namespace

Value Milestones::skip(Value start, Run& run) {
  if (run.count <= kStepsPerStone) return start;
  const uint64_t wanted = (run.count - 1) / kStepsPerStone;
  std::vector<Value>& stones = road_from(start, run.field).stones;
  Value last = stones.back();
  for (uint64_t steps = 1; stones.size() <= wanted; ++steps) {
    const std::optional<Value> field = step_to_evaluated(tables_, last, run.field);
    if (!field) break;
    last = *field;
    if (steps % kStepsPerStone == 0) stones.push_back(last);
  }
  const uint64_t passed = std::min<uint64_t>(wanted, stones.size() - 1);
  run.count -= passed * kStepsPerStone;
  return stones[passed];
}

// The last runs are likely to be one element's own, and are not worth remembering.
Value Milestones::skip(Value start, Path& path) {
  while (path.size() >= 2 * kRunsPerLeg) {
    Leg leg;
    std::transform(path.rbegin(), path.rbegin() + kRunsPerLeg, leg.begin(),
                   [](const Run& run) { return std::pair(run.field, run.count); });
    auto known = legs_.find({start.bits, leg});
    if (known == legs_.end()) {
      const std::optional<Value> end = walk(start, leg);
      if (!end) break;
      if (legs_.size() == kMaxLegs) legs_.clear();
      known = legs_.emplace(std::pair(start.bits, leg), *end).first;
    }
    start = known->second;
    path.resize(path.size() - kRunsPerLeg);
  }
  return start;
}

std::optional<Value> step_to_evaluated(Tables& tables, Value value, uint64_t step) {
  const std::optional<Value> field = take_step(value, step, tables.code);
  const Value object = field ? look(tables.machine, *field) : Value{};
  return object.is_evaluated() && !object.is_immediate() ? std::optional(object) : std::nullopt;
}

std::optional<Value> Milestones::walk(Value start, const Leg& leg) {
  for (const auto& [step, count] : leg) {
    Run run{step, count};
    for (start = skip(start, run); run.count > 0; --run.count) {
      const std::optional<Value> field = step_to_evaluated(tables_, start, step);
      if (!field) return std::nullopt;
      start = *field;
    }
  }
  return start;
}

Milestones::Road& Milestones::road_from(Value start, uint64_t step) {
  const auto found = std::ranges::find_if(
      roads_, [&](const Road& road) { return road.step == step && road.stones.front() == start; });
  if (found != roads_.end()) {
    std::rotate(found, found + 1, roads_.end());
    return roads_.back();
  }
  if (roads_.size() == kMaxRoads) roads_.erase(roads_.begin());
  return roads_.emplace_back(step, std::vector{start});
}

void Milestones::sweep_legs(heap::Collector& collector) {
  std::vector<std::pair<std::pair<uint64_t, Leg>, Value>> moved;
  absl::erase_if(legs_, [&](auto& entry) {
    auto& [key, end] = entry;
    Value start{key.first};
    if (is_gone(collector, start) || is_gone(collector, end)) return true;
    if (start.bits != key.first) moved.emplace_back(std::pair(start.bits, key.second), end);
    return start.bits != key.first;
  });
  legs_.insert(moved.begin(), moved.end());
}

void Milestones::sweep(heap::Collector& collector) {
  sweep_legs(collector);
  for (Road& road : roads_) {
    const auto gone =
        std::ranges::find_if(road.stones, [&](Value& stone) { return is_gone(collector, stone); });
    road.stones.erase(gone, road.stones.end());
  }
  std::erase_if(roads_, [](const Road& road) { return road.stones.empty(); });
}

}  // namespace lazuli::graph
