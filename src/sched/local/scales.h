// Adds up the work that one node has left: see Note [Weights]. But for corrections(), it is the loop's, with
// the evaluators stopped.
#pragma once

#include <vector>

#include "heap/heap.h"
#include "sched/local/sparks.h"

namespace lazuli::sched {

class Scales : private heap::Roots {
 public:
  struct Left {
    double waiting = 0;
    double running = 0;  // Some of this has been done.
  };

  explicit Scales(heap::Heap& heap) : heap_(heap) { heap_.add_roots(this); }
  Scales(const Scales&) = delete;
  Scales& operator=(const Scales&) = delete;
  ~Scales() override { heap_.remove_roots(this); }

  Corrections& corrections() { return corrections_; }
  static Left weigh(const Sparks& sparks, const Tasks& tasks);

  // For a spark that is lent, borrowed or restored. A heavy one has its weight again if it comes back, as
  // when its borrower is lost, or if another node demands it before it has begun.
  void remember(Value thunk, const Weight& weight);
  // Rank::awaited(), with that weight.
  [[nodiscard]] Rank rank_of(Value thunk) const;

 private:
  struct Loan {
    Value thunk;  // Weak. If it is lent, it leads to the placeholder, and then to the recipe.
    float weight;
  };

  void sweep(heap::Collector& collector) override;

  heap::Heap& heap_;
  Corrections corrections_;
  std::vector<Loan> loans_;
};

}  // namespace lazuli::sched
