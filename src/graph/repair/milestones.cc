#include "graph/repair/milestones.h"

namespace lazuli::graph {
namespace {

constexpr uint64_t kStepsPerStone = 256;
constexpr size_t kMaxRoads = 256;

}  // namespace

Value Milestones::skip(Value start, Run& run) {
  if (run.count <= kStepsPerStone) return start;
  const uint64_t wanted = (run.count - 1) / kStepsPerStone;
  std::vector<Value>& stones = road_from(start, run.field).stones;
  Value last = stones.back();
  for (uint64_t steps = 1; stones.size() <= wanted; ++steps) {
    const std::optional<Value> field = take_step(last, run.field, tables_.code);
    last = field ? look(tables_.machine, *field) : Value{};
    if (last.is_immediate() || !last.is_evaluated()) break;
    if (steps % kStepsPerStone == 0) stones.push_back(last);
  }
  const uint64_t passed = std::min<uint64_t>(wanted, stones.size() - 1);
  run.count -= passed * kStepsPerStone;
  return stones[passed];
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

// An object may have been given up for a placeholder.
void Milestones::sweep(heap::Collector& collector) {
  for (Road& road : roads_) {
    const auto is_gone = [&](Value& stone) { return !collector.survives(stone) || !stone.is_evaluated(); };
    road.stones.erase(std::ranges::find_if(road.stones, is_gone), road.stones.end());
  }
  std::erase_if(roads_, [](const Road& road) { return road.stones.empty(); });
}

}  // namespace lazuli::graph
