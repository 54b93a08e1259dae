// The regions that wait to be sealed, by whichever evaluator comes. Thread-safe under heap access.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "graph/codec/regions/sealer.h"
#include "graph/host.h"

namespace lazuli::graph {

class Seals {
 public:
  Seals(Regions& regions, Counters& counters) : regions_(regions), counters_(counters) {}

  // For the loop. It is one of this node's, and Named.
  void add(Region& region, bool is_awaited);
  // Does a slice, and passes safe points. Returns whether any has ended.
  bool run();
  // In a pause. If no evaluator has come for long, it leaves the wanted ones to packets, which need
  // none. Returns when to call it again.
  Time decline_starved(absl::FunctionRef<bool(const Region&)> is_wanted, Time now);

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
  Sealer& sealer_of(Seal& seal);
  // Returns whether there was one, and it has ended.
  bool run_next(int& stretches);

  Regions& regions_;
  Counters& counters_;
  std::atomic<size_t> waiting_ = 0;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> has_run_ = false;  // Since the last look.
  Time looked_at_{};
  Duration starved_{};  // For how long seals have waited since an evaluator last came.
  std::mutex mutex_;    // For the next.
  // The awaited come first. Those that have begun end before others do, which may then mention their pieces.
  std::deque<Seal> seals_;
};

}  // namespace lazuli::graph
