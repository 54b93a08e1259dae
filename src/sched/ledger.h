// Decides, at a job's root, whether the other nodes are worth having. Pure logic; not thread-safe.
//
// Note [Ledger]
// Alone, the root's node would do all the work. With others it gains the time for which they evaluate, and
// loses the time that it spends on their messages or waits for them. The job is slower than on one node just
// if the loss is the larger. So the net loss is held to a small part of what the job would take alone, which
// is at least its age and the sparks that wait.
//
//                the loss passes its budget             it grows on
//     spreading ----------------------------> resting ---------------> calling in, again as it grows
//         ^                                      |                         |
//         '--- the loans pay after all, far more work waits, or the rest is over
//
// See Note [Recalls] for what comes home. The sparks that wait are a guess, so they count only while it
// stands.
//
// A trial that fails is followed by a rest many times as long as it cost, so all of them together cost a
// small part too. But the first rest is short if the loss stops at once, or once a large input has been
// sent: the second trial may then be far cheaper.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace lazuli::sched {

class Ledger {
 public:
  enum class State : uint8_t { kSpreading, kResting, kCallingIn };

  // Evaluation is thrown away only if it took at most one part in so many of the time that was lost with it.
  static constexpr int kStarvedParts = 4;

  // Times are summed over evaluators, of which the root's node has `width`.
  Ledger(Time start, int64_t width);

  void gain(Duration work);
  // It makes up for losses, but is not saved up.
  void gain_perhaps(Duration work);
  void lose(Duration time);
  // Whether the root is sending a large input, which it will not need to again.
  void set_investing(bool is_investing, Time now);
  // The job has had a failure, whose cost says nothing of the program.
  void forgive();
  // Whether step() would have a use for `pending`.
  [[nodiscard]] bool needs_pending() const { return balance_ < Duration{} || state_ != State::kSpreading; }
  // `pending` is the work that is known to wait.
  State step(Duration pending, Time now);

  // Whether to call the loans in now.
  bool take_call() { return std::exchange(is_call_due_, false); }

  // Whether all that the other nodes have done in this trial is a small part of its loss.
  [[nodiscard]] bool is_starved() const { return kStarvedParts * gained_ <= lost_; }
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] Time rests_until() const { return rests_until_; }
  [[nodiscard]] uint64_t rests() const { return rests_; }

 private:
  void rest(Duration pending, Time now);
  [[nodiscard]] Duration budget() const;
  [[nodiscard]] int haste() const;
  void spread();

  Time start_;
  int64_t width_;
  State state_ = State::kSpreading;
  Duration balance_;
  Duration profit_{};  // Over the whole job.
  Duration age_{};     // That has been given its part of the budget.
  // Since this trial began.
  Duration gained_{};
  Duration lost_{};
  Duration debt_at_rest_{};
  Duration pending_at_rest_{};
  Duration next_call_{};  // The debt at which to call the loans in again.
  bool is_call_due_ = false;
  std::optional<Duration> capital_;  // What is left of the loss that may count as an investment.
  bool is_investing_ = false;
  bool has_invested_ = false;
  Time rest_began_;
  Time rests_until_;
  int failures_ = 0;  // In a row.
  uint64_t rests_ = 0;
};

}  // namespace lazuli::sched
