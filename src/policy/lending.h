// Which sparks a node gives to others, and how many. See Note [Hints].
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

// What a message costs its two ends, beside the link's delay: waking, packing and unpacking.
inline constexpr Duration kMessageHandling = 400us;
// A batch lasts at least so long, and up to five times that if the list has several such for every node.
inline constexpr Duration kLeastBatchTime = 4ms;
inline constexpr int kBatchRoundTrips = 6;
inline constexpr int kLongBatches = 5;
inline constexpr size_t kPartsPerNode = 8;
inline constexpr size_t kMaxBatchSparks = 4096;
// For this long after sleepers are woken, many thieves are expected, so each gets less of a short list.
inline constexpr Duration kCrowdTime = 2ms;
// In a large roster, a thief takes this part of a list, to pass on.
inline constexpr size_t kLargeRosterParts = 8;
// With more sparks than this, a batch may span groups.
inline constexpr size_t kManySparks = 256;

// Sparks are lent only if their node would not finish them before a loan could be back. See Note [Prices].
inline Hint kPrices{"prices"};
// What any spark costs its lender.
inline constexpr Duration kCostOfSpark = 1us;
inline constexpr int kSiblingWaitParts = 4;

// A spark that would only wait for its input is not lent at first.
inline Hint kAwaitingInputs{"awaiting_inputs"};

// While other nodes sleep, a run ends at its first spark.
inline Hint kPromptLooks{"prompt_looks"};
// For other nodes, a run may be cut short by a spark once in this long, and a few times in a row.
inline constexpr Duration kPromptLookCost = 250us;
inline constexpr Duration kPromptLookCredit = 500us;
// Likewise, while none of them has been given anything.
inline constexpr Duration kFruitlessLookCost = 4ms;

// A spark that is the input of another is left for that one to evaluate.
inline Hint kPipelines{"pipelines"};

}  // namespace lazuli::policy
