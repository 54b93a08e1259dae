// Which evaluators are using a heap, and how one of them stops the rest. Thread-safe: each call acts for the
// evaluator that it names, and is made by that evaluator's thread.
//
//   Away <--enter, leave--> Running <--park--> Parked
//
// An evaluator announces that it runs and then looks for a stop; the stopper announces the stop and then
// looks for those that run. So one of the two sees the other, and entering writes to no shared cache line.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "heap/crew.h"
#include "heap/signal.h"
#include "heap/stock.h"

namespace lazuli::heap {

inline constexpr size_t kMaxEvaluators = 256;

namespace internal {
inline constinit thread_local size_t evaluator = 0;
}  // namespace internal

// The evaluator that the calling thread acts as, in every heap. No two threads act as the same one at once.
inline size_t this_evaluator() { return internal::evaluator; }
inline void set_this_evaluator(size_t evaluator) { internal::evaluator = evaluator; }

class World {
 public:
  // Parked evaluators wait on `signal`, help `crew`, and touch the pages of `stock`.
  World(size_t evaluators, Crew& crew, Stock& stock, Signal& signal)
      : seats_(evaluators), crew_(crew), stock_(stock), resumption_(signal) {}

  void set_interrupter(std::function<void(size_t)> interrupter) { interrupter_ = std::move(interrupter); }

  // These nest. Entering waits for a stop under way.
  void enter(size_t self);
  void leave(size_t self);

  // Whether someone else waits for this evaluator.
  [[nodiscard]] bool is_awaited(size_t self) const { return is_stopped_ && seats_[self].stops == 0; }
  // Waits for the end of another's stop. For one that has entered.
  void park(size_t self) noexcept;

  // Returns when no other evaluator runs, or fails at once if another has begun a stop. These nest too.
  bool try_stop(size_t self);
  void resume(size_t self);
  [[nodiscard]] bool has_parked() const;

 private:
  enum class State : uint8_t { Away, Running, Parked };

  struct alignas(kCacheLineBytes) Seat {
    std::atomic<State> state = State::Away;
    uint32_t entries = 0;
    uint32_t stops = 0;
  };

  std::vector<Seat> seats_;
  Crew& crew_;
  Stock& stock_;
  Signal& resumption_;
  std::function<void(size_t)> interrupter_;
  alignas(kCacheLineBytes) std::atomic<bool> is_stopped_ = false;
  Signal arrival_{Signal::Waiter::Leader};
};

}  // namespace lazuli::heap
