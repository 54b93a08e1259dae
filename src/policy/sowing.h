// When a tree is taken to be kept, and how finely it is sown. See Note [Sowing], Note [Policies] and Note
// [Hints].
#pragma once

#include <cstddef>
#include <optional>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

inline Hint kSowing{"sowing"};

// A heap keeps what it grows if so much of that has outlived a major collection.
inline constexpr double kLeastKeptPart = 0.75;
// Less growth shows neither that nor a rate.
inline constexpr size_t kLeastMeasuredBytes = size_t{2} << 20;
// A heap may grow by what other nodes send, which takes up to so many times less room on a link.
inline constexpr size_t kMostBytesPerReceived = 16;

// Plots bring on no major collection until the heap fills this part of its limit.
inline constexpr size_t kLimitPerUntraced = 2;

// The root's own tasks must keep so much. What it keeps for other nodes may be garbage that they have yet to
// find.
inline constexpr size_t kLeastOwnBytes = size_t{1} << 20;
// A node sows for so much of its work after it has last seen or heard that a tree is growing.
inline constexpr Duration kBeliefTime = 100ms;
// After so much work without that, the root takes the next growth for another tree's.
inline constexpr Duration kGapBetweenTrees = 1s;

// In a large roster a node cuts a list into so many ranges at most, and their nodes cut them further.
inline constexpr size_t kMostRanges = 16;

// A spark that leads to other nodes' parts of a tree is begun as soon as it arrives.
inline Hint kUnfolding{"unfolding"};
// It then runs ahead of its rank until it makes a spark that stays, or none for so long.
inline constexpr Duration kLongestUnfolding = 500us;
// A node that has so many ready tasks for each thread leaves it to wait, where thieves can find it.
inline constexpr size_t kMostBegunPlots = 64;

// Whether a heap still has a good part of all that it has ever promoted.
inline bool keeps_its_trees(size_t live_bytes, size_t promoted_bytes) {
  constexpr size_t kPromotedPerLive = 4;
  return live_bytes >= 2 * kLeastMeasuredBytes && live_bytes > promoted_bytes / kPromotedPerLive;
}

// The weight of a plot, in a job of so many nodes whose whole weight should keep `tree_bytes`. Nothing if
// that is too little to sow.
std::optional<float> plot_weight(double tree_bytes, size_t nodes);
// For a spark that has proved to keep `bytes`. Nothing if that is not too much for one plot.
std::optional<float> finer_plot_weight(float weight, double bytes);

}  // namespace lazuli::policy
