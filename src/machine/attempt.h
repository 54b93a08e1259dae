// Note [Attempts]
// A search must survive nodes that fail or never end, so it calls the user's code in attempts. The attempting
// task stops, and whoever runs it starts another for the goal. The first goes on when the second has ended or
// is overdue, with a verdict. An overdue task stays, in case something needs a thunk that it has entered.
//
// A runner that knows nothing of this just runs the first task again, and its attempt is then overdue.
#pragma once

#include "base/time.h"
#include "machine/evaluator.h"
#include "machine/failure.h"

namespace lazuli::machine {

inline constexpr Value kAttemptFailed = Value::small_word(-1);
inline constexpr Value kAttemptOverdue = Value::small_word(-2);

// The cluster's failures are not the program's to judge: it meets them when it demands the goal.
inline Value verdict(const Outcome& end, Duration ran) {
  const bool has_failed = end.kind == Outcome::Kind::Failed &&
                          (reason_of(end.value) == Reason::Error || reason_of(end.value) == Reason::Loop);
  return has_failed ? kAttemptFailed : Value::small_word(ran / 1us);
}

}  // namespace lazuli::machine
