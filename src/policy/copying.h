// Which thunks are evaluated on several nodes, and which of their values are passed on. See Note [Hints].
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

// A cheap thunk travels as data. See Note [Cheap thunks].
inline Hint kThunkCopies{"thunk_copies"};
inline constexpr uint32_t kLeastRuns = 8;
inline constexpr uint32_t kRunsPerRare = 16 * kLeastRuns;
// Older samples fade, since a code's cost may change as the job goes on.
inline constexpr uint32_t kRememberedRuns = 1024;
inline constexpr Duration kEventCost = 80ns;
inline constexpr Duration kUnseenEventCost = 25ns;  // The part that falls between two readings of the clock.
inline constexpr uint32_t kEventsPerRun = 16 << 10;
inline constexpr Duration kFullCredit = 2 * kEventsPerRun * kEventCost;
inline constexpr int kMostRunsMissed = 8;
inline constexpr int kMostCollections = 1;
inline constexpr int kWorkPerCredit = 128;
inline constexpr Duration kCountInterval = 4ms;
inline constexpr uint32_t kRecipesPerCode = 16;  // From one evaluator in one round.
inline constexpr Duration kOnlookInterval = 250us;

// So does a large array of them, without an address for each. See Note [Lazy arrays].
inline Hint kLazyArrays{"lazy_arrays"};

// A lazy tree travels as the thunk that it grew from. See Note [Tree recipes].
inline Hint kTreeRecipes{"tree_recipes"};
// A reader repeats what the home has done since. This bounds that for the first one, and the rest repeat no
// more than the first.
inline constexpr Duration kUnsentLife = 1s;
inline constexpr size_t kMostTrees = 1024;

// A spark's part of such a tree travels as its path. See Note [Branches].
inline Hint kBranches{"branches"};
inline constexpr size_t kTopObjects = 2048;
inline constexpr size_t kMostChildren = 64;

// When a copy has proved expensive. It has no switch, since it keeps a promise. See Note [Overruns].
// The same on any link, so that what counts as expensive does not depend on the network.
inline constexpr Duration kAllowedBlame = 6ms;
// For one look, since the process may have been set aside. A busy evaluator is looked at once a tick.
inline constexpr Duration kMostBlame = 2ms;
// A search visits an object for so much blame, which takes about a tenth as long.
inline constexpr Duration kBlamePerObject = 400ns;
inline constexpr Duration kMostSaved = (4 << 20) * kBlamePerObject;
// A search takes up to a third of that.
inline constexpr size_t kFreeBytesPerObject = 256;
// At one look, of the codes that are in no copy's family.
inline constexpr int kMostStrangers = 4;

// The values of copied thunks are passed on. See Note [Findings].
inline Hint kFindings{"findings"};
// Every collection looks at each.
inline constexpr size_t kMostClaimedFindings = 16 << 10;
inline constexpr Duration kWaitsInterval = 250us;
inline constexpr Duration kChoosingInterval = 2ms;
inline constexpr size_t kWordsPerThunk = 256;
inline constexpr size_t kWordsPerFunction = 2048;
// A larger variable is probably shared by many thunks.
inline constexpr size_t kOwnWords = 48;

// Findings and the entries of memo tables go to other nodes. See Note [Write-once tables].
inline Hint kPushedEntries{"pushed_entries"};
// What is published beyond this, while the link is behind, is dropped.
inline constexpr size_t kMostOutboxBytes = size_t{1} << 20;
// A change of mind costs a letter to every member, each of which then thinks again.
inline constexpr Duration kWeighingInterval = 20ms;
inline constexpr size_t kShortLetterBytes = 8 << 10;
inline constexpr double kHurriedDelay = 0.25;
// Between two visits to all the tables, of which there may be thousands.
inline constexpr Duration kRestPerTable = 2us;

// One node finishes each expensive entry of a memo table. See Note [Claims on entries].
inline Hint kMemoClaims{"memo_claims"};
// A recursion may have millions of entries under way.
inline constexpr size_t kMostSeenAtOnce = 4096;
inline constexpr size_t kMostClaimedAtOnce = 256;
inline constexpr size_t kMostClaims = 64 << 10;
inline constexpr size_t kMostValueBytes = size_t{1} << 20;
inline constexpr Duration kClaimingInterval = 1ms;
inline constexpr Duration kKeepingTime = 250ms;

}  // namespace lazuli::policy
