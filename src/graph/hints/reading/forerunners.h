// Has the evaluators make a lazy list ahead of a reader on another node. It is the loop's, but for the goals
// of its tasks.
//
// Note [Forerunners]
// Evaluating ahead of a packet stops the node, ends at the first wait, and begins only once the reader has
// run out. So when a scan has been sent a stretch of a list, an ordinary task goes on from its end, while the
// reader reads. It may make sparks, and wait for them. It enters the spine, and those elements that have been
// seen to be cheap.
//
// Nobody may read what it makes. It ends at twice what the reader has just read, or at its share of time or
// of memory. In the middle of a cell, it sleeps instead until something needs that.
#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "graph/codec/size_estimate.h"
#include "graph/hints/copies/costs.h"
#include "heap/heap.h"

namespace lazuli::graph {

struct Tables;

class Forerunners : private heap::Roots {
 public:
  Forerunners(Tables& tables, Costs& costs);
  ~Forerunners() override;

  // `list` is evaluated, and follows so many bytes that its reader has been sent in one go, and has read.
  void run_ahead(Value list, size_t read_bytes);

 private:
  class Runner;

  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  Costs& costs_;
  SizeEstimate estimate_;
  std::vector<std::weak_ptr<Runner>> runners_;  // Their tasks own them.
};

}  // namespace lazuli::graph
