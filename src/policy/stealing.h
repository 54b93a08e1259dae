// When a node asks others for sparks, and whom. See Note [Hints].
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

inline constexpr size_t kNearNeighbours = 16;
inline constexpr size_t kFarNeighbours = 12;
inline constexpr int kNearAttempts = 3;
inline constexpr int kStealAttempts = 5;
// A victim that takes longer is collecting, or gone.
inline constexpr Duration kStealPatience = 3ms;
// Lifelines can be lost with a link.
inline constexpr Duration kStealRetryInterval = 1s;
// The root takes the others to be idle once it has had no dealings with them for so long.
inline constexpr Duration kQuietTime = 20ms;

// A thief asks for more just before its work runs out.
inline Hint kAskingAhead{"asking_ahead"};
// About how long before its work runs out a thief asks for more, beside the round trips.
inline constexpr Duration kStealNotice = 500us;

// A request to a thief's last victim stands until it is granted.
inline Hint kStandingRequests{"standing_requests"};
// A thief that has been busy for this long takes back its request.
inline constexpr Duration kWithdrawalDelay = 1ms;

// In a search that may stop early, busy nodes take work that comes before their own.
inline Hint kReordering{"reordering"};
// When a search ends, each evaluator has wasted about the time for which it may be out of order. So that is a
// part of the search's age.
inline constexpr int kReorderParts = 48;
inline constexpr Duration kLeastReorderTime = 3ms;
inline constexpr Duration kLongestReorderTime = 20ms;
// A question for earlier work, and a grant of it, delay the next question by these parts of a batch. Fetching
// a byte delays it by some five times its cost.
inline constexpr int kQuestionParts = 4;
inline constexpr int kGrantParts = 8;
inline constexpr Duration kReorderCredit = 5ms;
inline constexpr Duration kMaxReorderDelay = 1s;
inline constexpr Duration kReorderDelayPerByte = 50ns;
// Keeping to the order of smaller sparks costs more than it saves.
inline constexpr Duration kLeastReorderedSpark = 250us;
// The first sparks of a list are often far larger than the mean, and the end of the search may wait for them.
// So there a batch has two sparks, and one more for every so many that have left the list.
inline constexpr size_t kGonePerSpark = 8;

// Many short sparks with flat inputs and results go as one loan.
inline Hint kBundles{"bundles"};
// For fewer or longer sparks, loans cost little.
inline constexpr size_t kLeastBundle = 8;
inline constexpr Duration kLongestBundledSpark = 250us;
inline constexpr Duration kBundleAnswerInterval = 8ms;
inline constexpr Duration kBundlePatience = 80ms;
inline constexpr uint32_t kFlatResultsToJudge = 16;

// See Note [Stragglers].
inline Hint kStragglers{"stragglers"};
// A slow thief that is refused gets no new figure. So it counts as slow for a while for each recent one.
inline constexpr double kSlowShare = 0.3;
inline constexpr int kMostSlowPaces = 5;
inline constexpr Duration kSlowPerPace = 1s;
// A node that is presumed slow has one request open at a time, and waits this much longer for it.
inline constexpr Duration kSlowPatience = 100ms;
// A straggler that has been relieved steals nothing for this long.
inline constexpr Duration kReliefTime = 5s;
// A busy machine may hold up any process for a moment.
inline constexpr Duration kLeastStragglerLag = 1s;
inline constexpr double kStragglerShare = 0.125;
// Far longer than the operating system's turns.
inline constexpr Duration kPaceSample = 200ms;

// A node that shares its core with many others rests from stealing.
inline Hint kCrowding{"crowding"};
inline constexpr Duration kCrowdedTurn = 30ms;
inline constexpr int kCrowdedNodesPerCore = 3;
inline constexpr int kRestPerWait = 60;
inline constexpr Duration kLongestRest = 2s;

}  // namespace lazuli::policy
