// Note [Attempts]
// A search must survive nodes that fail or never end, so it calls the user's code in attempts. The attempting
// task stops, and whoever runs it starts another for the goal. The first goes on when the second has ended or
// is overdue, with a verdict. An overdue task stays, in case something needs a thunk that it has entered.
//
// An attempt is *stuck* if more time would not help, and yet the fault may not be its goal's: memory has run
// out, or it waits for its own attempter. The search goes on without that node, and evaluates it with no
// attempt only once it has proved that the answer depends on it.
//
// Attempts nest, to any depth. One that is overdue leaves those inside it as they are. Giving one up and
// taking it up again takes time in proportion to the chain of waits below it. So the deeper an attempt is,
// the longer it may wait, and a chain of n attempts has only about log n timeouts in the time of one.
//
// A runner that knows nothing of this just runs the first task again, and its attempt is then overdue.
//
// Note [Searching in order]
// Attempts can take memory that no eviction gives back: a loser may extend shared data, and overdue nodes
// that are all needed hold theirs side by side. So a run that has searched and ends for memory proves
// nothing. It is repeated, and each search then takes its nodes in the order of the definition, with no
// attempt. That touches no loser. It comes last, because it keeps every open node and uses one thread.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "machine/evaluator.h"
#include "machine/failure.h"

namespace lazuli::machine {

inline constexpr Value kAttemptFailed = Value::small_word(-1);
inline constexpr Value kAttemptOverdue = Value::small_word(-2);
inline constexpr Value kAttemptStuck = Value::small_word(-3);
inline constexpr Value kAttemptFull = Value::small_word(-4);  // Stuck for memory.
// Stuck in a cycle that has no other attempt, so it cannot end before its attempter's search does.
inline constexpr Value kAttemptKnotted = Value::small_word(-5);

// For how long an attempt may wait for other tasks. The outermost has a depth of 1.
inline Duration longest_wait(Duration patience, size_t depth) {
  constexpr Duration kEnough = 24h;
  return patience *
         std::min<int64_t>(static_cast<int64_t>(depth), 1 + kEnough / std::max<Duration>(patience, 1us));
}

// A lost value is not the program's to judge: it meets that failure when it demands the goal.
inline Value verdict(const Outcome& end, Duration ran) {
  if (end.kind == Outcome::Kind::Failed) {
    const Reason reason = reason_of(end.value);
    if (reason == Reason::Error || reason == Reason::Loop) return kAttemptFailed;
    if (reason == Reason::Memory) return kAttemptFull;
  }
  return Value::small_word(ran / 1us);
}

}  // namespace lazuli::machine
