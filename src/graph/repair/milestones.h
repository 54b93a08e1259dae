// Remembers places along the long runs of paths. Each element of a lost list has a path from the list's head,
// and walking every one from there would take quadratic time. Not thread-safe. Its references are weak.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "graph/repair/paths.h"
#include "graph/tables.h"

namespace lazuli::graph {

class Milestones : private heap::Roots {
 public:
  explicit Milestones(Tables& tables) : tables_(tables) { tables_.heap.add_roots(this); }
  Milestones(const Milestones&) = delete;
  Milestones& operator=(const Milestones&) = delete;
  ~Milestones() override { tables_.heap.remove_roots(this); }

  // Takes some of a run's steps through evaluated objects, and counts them off. It leaves at least one.
  Value skip(Value start, Run& run);

 private:
  // Where one step, taken again and again, leads. The first stone is where it starts.
  struct Road {
    uint64_t step = 0;
    std::vector<Value> stones;
  };

  Road& road_from(Value start, uint64_t step);
  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  std::vector<Road> roads_;  // The last was used last.
};

}  // namespace lazuli::graph
