// How far the hints of placement.h look into a spark's input. See Note [Hints].
#pragma once

#include <cstddef>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

// For `following`.
// A result's references are among so many of its objects.
inline constexpr size_t kHeadObjects = 256;
// An input that has more here stays, whatever it has elsewhere.
inline constexpr size_t kMostInputObjects = 4096;
inline constexpr size_t kMaxThunks = 8;
inline constexpr size_t kMaxVariables = 64;

// See Note [Hands].
inline Hint kHands{"hands"};
inline constexpr int kMostBegunCells = 4;
inline constexpr Duration kLeastDealTime = 4ms;
inline constexpr Duration kMostDealTime = 250ms;
inline constexpr int kDealPatienceTimes = 4;  // The task also waits, for data and for collections.
inline constexpr int kWorkPerDeal = 16;
// Sparks that take less for each cell are better off making their own.
inline constexpr Duration kWorkPerCell = 1us;
inline constexpr Duration kUntimedSpark = 4ms;
inline constexpr size_t kLimitBytesPerCell = 4096;

}  // namespace lazuli::policy
