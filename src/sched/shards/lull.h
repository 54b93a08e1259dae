// Finds the root a moment between two of `main`'s exchanges. The loop's, but for is_awaited().
//
// Note [Lulls]
// A snapshot has no mail. One that is cut in the middle of an exchange saves nothing of it, and a run from it
// begins by posting again, so under frequent losses one exchange may never end. The root therefore asks for a
// *lull* before each cut. It makes no guess meanwhile, and begins no round from then until the cut.
//
//     none --await()--> awaited --no exchange of main is open--> reached --end(), at the cut--> none
#pragma once

#include <atomic>
#include <cstdint>
#include <set>
#include <utility>

namespace lazuli::sched {

class Lull {
 public:
  void on_opened(uint64_t exchange) { open_.insert(exchange); }
  void on_closed(uint64_t exchange) {
    open_.erase(exchange);
    look();
  }

  void await() {
    state_ = State::kAwaited;
    look();
  }
  // A guess may never be closed, so what is still open holds up no later cut.
  void end() {
    state_ = State::kNone;
    open_.clear();
  }

  [[nodiscard]] bool is_awaited() const { return state_ != State::kNone; }
  [[nodiscard]] bool is_reached() const { return state_ == State::kReached; }
  // Once for each that is reached.
  bool take_news() { return std::exchange(has_news_, false); }

 private:
  enum class State : uint8_t { kNone, kAwaited, kReached };

  void look() {
    if (state_ != State::kAwaited || !open_.empty()) return;
    state_ = State::kReached;
    has_news_ = true;
  }

  std::atomic<State> state_ = State::kNone;
  std::set<uint64_t> open_;
  bool has_news_ = false;
};

}  // namespace lazuli::sched
