// Decides, at a job's root, whether spreading pays. Not thread-safe.
//
// Note [Ledger]
// In each period the job's threads do some *work*, and some of their time is *overhead*: it goes on messages,
// or on round trips. Alone, the root's node would have kept as many threads at work as those two together,
// but no more than it has. That gives the time that the same work would have taken there, and the rest of the
// period is lost. A wait for evaluation is neither, since it is the same on one node. The root would also
// have had a part of the other nodes' collections.
//
// The loss may be a small part of the job's age and of the work that waits. Past that the job rests (see Note
// [Rests]). A first rest is short, since the loss may have been paid once, for an input. Each further one in
// a row is far longer, so that all the trials together cost little.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace lazuli::policy {

struct Effort {
  Duration work{};  // These two are summed over threads.
  Duration overhead{};
  Duration collected{};  // Summed over all nodes but the root.
};

class Ledger {
 public:
  // The root's node has `width` threads.
  Ledger(Time start, size_t width);

  // `effort` is that of all nodes since the last call. The root's node has `collected` for so long meanwhile,
  // which it might have alone too.
  void book(const Effort& effort, Duration collected, Time now);
  // The job has had a failure, whose cost says nothing of the program.
  void forgive();
  [[nodiscard]] bool is_overdrawn() const { return balance_ < Duration{}; }
  // For how long to rest, or zero. `pending` is the work that is known to wait. It is a guess, so it counts
  // only while it stands.
  Duration judge(Duration pending);
  // A new trial begins, since something has been lent again.
  void reopen();

 private:
  [[nodiscard]] Duration age() const { return booked_until_ - start_; }

  Time start_;
  Time booked_until_;
  double width_;
  Duration balance_;
  Duration profit_{};        // Over the whole job.
  Duration trial_profit_{};  // Since the last rest.
  int failures_ = 0;         // In a row.
  bool is_open_ = true;      // Nothing is booked between a rest and the next trial.
};

}  // namespace lazuli::policy
