// Remembers places along the long runs of paths. Each element of a lost list has a path from the list's head,
// and walking every one from there would take quadratic time. A list with several constructors has paths of
// many runs, so it also remembers where each leg of a few runs has led. Not thread-safe. Its references are
// weak.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "graph/names/tables.h"
#include "graph/repair/paths.h"

namespace lazuli::graph {

// Gives nothing unless the step leads to an evaluated object.
std::optional<Value> step_to_evaluated(Tables& tables, Value value, uint64_t step);

class Milestones : private heap::Roots {
 public:
  explicit Milestones(Tables& tables) : tables_(tables) { tables_.heap.add_roots(this); }
  Milestones(const Milestones&) = delete;
  Milestones& operator=(const Milestones&) = delete;
  ~Milestones() override { tables_.heap.remove_roots(this); }

  // Takes some of a run's steps through evaluated objects, and counts them off. It leaves at least one.
  Value skip(Value start, Run& run);
  // Likewise some of a path's runs.
  Value skip(Value start, Path& path);

 private:
  static constexpr size_t kRunsPerLeg = 8;

  using Leg = std::array<std::pair<uint64_t, uint64_t>, kRunsPerLeg>;  // Steps and counts, in order.

  // Where one step, taken again and again, leads. The first stone is where it starts.
  struct Road {
    uint64_t step = 0;
    std::vector<Value> stones;
  };

  // Gives nothing unless it comes to an evaluated object.
  std::optional<Value> walk(Value start, const Leg& leg);

  Road& road_from(Value start, uint64_t step);
  void sweep_legs(heap::Collector& collector);
  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  std::vector<Road> roads_;                                    // The last was used last.
  absl::flat_hash_map<std::pair<uint64_t, Leg>, Value> legs_;  // By the bits of their start.
};

}  // namespace lazuli::graph
