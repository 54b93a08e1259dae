// The regions that wait to be sealed, by whichever evaluator comes. Thread-safe under heap access.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "graph/host.h"
#include "graph/regions/sealer.h"

namespace lazuli::graph {

class Seals {
 public:
  Seals(Regions& regions, Counters& counters) : regions_(regions), counters_(counters) {}

  // For the loop. It is one of this node's, and Named.
  void add(Region& region, bool is_awaited);
  // Does a slice, and passes safe points. Returns whether any has ended.
  bool run();

  // These three need no heap access.
  [[nodiscard]] bool has_waiting() const { return waiting_.load(std::memory_order_relaxed) > 0; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  // Whether any has since the last call.
  bool take_ended() { return has_ended_.exchange(false); }

 private:
  struct Seal {
    heap::Handle card;
    bool is_awaited = false;
    std::unique_ptr<Sealer> sealer;  // Once it has begun.
  };

  void push(Seal seal);
  // Returns whether there was one, and it has ended.
  bool run_next(int& stretches);

  Regions& regions_;
  Counters& counters_;
  std::atomic<size_t> waiting_ = 0;
  std::atomic<bool> has_ended_ = false;
  std::mutex mutex_;  // For the next.
  // The awaited come first. Those that have begun end before others do, which may then mention their pieces.
  std::deque<Seal> seals_;
};

}  // namespace lazuli::graph
