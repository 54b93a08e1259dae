// Where a spark should run, and when. docs/runtime.md has the reasons. See Note [Policies] and Note
// [Hints].
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

// A spark goes to the node that has its input.
inline Hint kFollowing{"following"};
// The first spark to use an input that all share is also sent to it.
inline constexpr size_t kPlacementsToJudge = 2;
// Each costs a few microseconds. They are renewed by a placement, and one by one with work.
inline constexpr Duration kWorkPerLook = 25us;
inline constexpr int64_t kSparksWatched = 256;
inline constexpr size_t kSparksLearnt = 8;
// Of one list, in one pause.
inline constexpr size_t kMostSentOn = 512;
// The root's first list after so long ends its run, in case it is the first to have its inputs elsewhere.
inline constexpr Duration kGapBeforeShowing = 500us;

// A spark with a large input here is lent only if it runs for longer than that takes to move.
inline Hint kBallast{"ballast"};
inline constexpr Duration kLeastBallastWait = 2ms;
// A lazy tree costs so many times as much to copy: it goes in packets, which stop every thread of its node.
inline constexpr size_t kLazyPrice = 16;
inline constexpr size_t kLightObjects = 256;
// Beyond these, an input's size is estimated.
inline constexpr size_t kMostWeighingSteps = 16384;
inline constexpr size_t kSearchedObjects = 1024;

// See Note [Shares].
inline Hint kShares{"shares"};
// On its maker's node. A shorter round is over before its shares would be back.
inline constexpr Duration kLeastSharedRound = 2ms;

// See Note [Stalls].
inline Hint kStalls{"stalls"};
inline constexpr size_t kStalledKindsAtOnce = 16;

// The index of the node that a spark should go to, given how many bytes of its input each has. It stays
// unless one has more than are `here`, and a good part of all.
std::optional<size_t> best_home(std::span<const size_t> bytes, size_t here);

// How many objects of input a spark may take away from its data, if it should run for `each`, its list takes
// its node's threads so many `turns`, and a thief has wanted it for `wait`.
size_t affordable_objects(Duration each, size_t turns, Duration wait);

// Of one kind of spark, on one node.
struct Stall {
  size_t tasks = 0;         // That wait for an input.
  size_t width = 1;         // The node's threads.
  size_t extra_starts = 0;  // While all threads' worth have waited, since a task of the kind last ended.
  Duration each{};          // Zero if unknown.
};

// How long after the last one the next spark of that kind may start.
Duration stall_delay(const Stall& stall);

}  // namespace lazuli::policy
