// How the threads of one node share its work. See Note [Hints].
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

// Short tasks run one after another for this long before the loop's evaluator looks at its messages, or
// another at the node's other jobs.
inline constexpr Duration kLoopBurst = 100us;
inline constexpr Duration kBurst = 1ms;
inline constexpr Duration kUrgentTurn = 1ms;
inline constexpr Duration kLongTurn = 20ms;
// Between looks at the ready tasks.
inline constexpr Duration kLookInterval = 200us;
// A spark is ripe after this part of reorder_time(). A busy evaluator looks for ripe ones half as often.
inline constexpr int kRipeParts = 3;
inline constexpr int kOrderedRipeParts = 24;
inline constexpr Duration kLongCredit = 20ms;
// In a search that may stop early, a task keeps its rank for this many times the longest that its kind
// has run without a spark. See journal/spark-order.md.
inline constexpr int kLongStretches = 8;
// The rest of a list of sparks is shown at once, this long after its first.
inline constexpr Duration kShowDelay = 3us;
// After a spark that has taken this long, a look at the ready tasks costs little.
inline constexpr Duration kShortestLooking = 20us;

// See Note [Started work]. The counts are for each evaluator.
inline constexpr size_t kMaxDisplaced = 16;
inline constexpr int kShorterBy = 4;
inline constexpr Duration kUnknownSparkTime = 1s;

// An idle thread takes many short sparks of a list at once.
inline Hint kThreadBatches{"thread_batches"};
// What a thief takes of a list of short sparks.
inline constexpr Duration kStolenTime = 200us;
inline constexpr Duration kStealTime = 3us;
inline constexpr size_t kMaxStolenSparks = 1024;

// See Note [Allowance].
inline Hint kAllowance{"allowance"};
// What these cost the evaluators that have useful work.
inline constexpr Duration kStartCost = 400ns;
inline constexpr Duration kShowCost = 1us;
inline constexpr Duration kBlockCost = 5us;
inline constexpr Duration kLeastRepayment = 50us;
// The clock pays for one part in so many of its time.
inline constexpr int kAllowanceParts = 128;
// A wavefront must block a row of sparks before it finds any that run side by side.
inline constexpr Duration kAllowanceCredit = kAllowanceParts * 4ms;
// Work is reported this late.
inline constexpr Duration kAllowanceSlack = 500us;

// A node with nothing to run evaluates more of a buffered list, to find sparks.
inline Hint kScouts{"scouts"};
// A long buffer of large elements must not grow.
inline constexpr size_t kMaxScoutingBytes = size_t{32} << 20;

// A thread without work looks for some for a while, before it sleeps.
inline Hint kSpinning{"spinning"};
// Waking every thread takes a quarter of a millisecond, which rounds of a few milliseconds would pay each
// time.
inline constexpr Duration kSpinTime = 1ms;
inline constexpr Duration kContendedSpinTime = 50us;

// The results of short sparks wait for each other.
inline Hint kGatheredResults{"gathered_results"};
// While a node has more work, the results of short sparks gather for this long, and go in one message.
inline constexpr Duration kWriteBackDelay = 8ms;
// In a search that may stop early, one of them may make all that work useless.
inline constexpr Duration kOrderedWriteBackDelay = 500us;

// The loop spaces out those stops of the evaluators that can wait.
inline Hint kSpacedPauses{"spaced_pauses"};
// Going on again costs something too, which the loop cannot see.
inline constexpr Duration kLeastPauseCost = 5us;
// An evaluator that has lost its core must not put upkeep off for long.
inline constexpr Duration kMostPauseCost = 250us;
inline constexpr int kPauseSmoothing = 4;

}  // namespace lazuli::policy
