// How much a node fetches, sends and evaluates beyond what a reader waits for. See Note [Hints].
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

// A reader that uses what it was sent gets more at a time. See Note [Read-ahead].
inline Hint kReadAhead{"read_ahead"};
inline constexpr size_t kProbeBytes = 256;
inline constexpr size_t kSlowGrowthBytes = size_t{16} << 10;
inline constexpr size_t kExtras = 32;
// A spark can do nothing until it has its input, and a small table of thunks should take one round trip.
inline constexpr size_t kInputExtras = 256;
inline constexpr size_t kMaxScanExtras = 1024;
inline constexpr size_t kSearchedPerExtra = 4;
inline constexpr size_t kMaxScattered = 64;
// For the neighbours of a thunk in a spark's input.
inline constexpr size_t kInputSpareBytes = size_t{16} << 10;
// Measuring takes as long as packing, and what a probe enters is seldom small.
inline constexpr size_t kWholeProbeBytes = size_t{8} << 10;
inline constexpr size_t kMinWindowBytes = size_t{128} << 10;
// A packet's objects take many times its size, and must be a small part of the memory limit.
inline constexpr size_t kLimitPerPacket = 256;

// Repeated waits fetch the placeholders near them. See Note [Waits buy bytes].
inline Hint kPurses{"purses"};
inline constexpr size_t kWaitsPerLookUp = 4;  // In a deep tree, at most.
inline constexpr size_t kEarlyWaitsPerWait = 16;
inline constexpr size_t kRememberedTasks = 4096;
inline constexpr size_t kFreeWaits = 1;
inline constexpr size_t kGrowingWaits = 4;
// A packet's objects take many times its size.
inline constexpr size_t kLimitPerPurse = 256;
inline constexpr size_t kMaxListed = 1024;

// Cheap thunks are evaluated at home, before a packet meets them.
inline Hint kEvaluatingAhead{"evaluating_ahead"};
inline constexpr Duration kThunkTime = 500us;
inline constexpr Duration kPacketTime = 500us;
inline constexpr Duration kTimePerByte = 40ns;
// A lazy tree that is deeper than this may be infinite, and its reader is surely not scanning it.
inline constexpr uint64_t kMaxNesting = 24;
inline constexpr int64_t kFreeWaitsForWork = 16;
inline constexpr int64_t kMostPinned = 2;
inline constexpr int64_t kMaxWaitCredit = 128;
inline constexpr int64_t kWaitsPerOverrun = 32;
inline constexpr int kMaxYields = 16;
inline constexpr uint64_t kJudgingRuns = 64;
// Reading the clock costs more than a trivial thunk, so of those only some are timed.
inline constexpr uint32_t kTimedOneIn = 32;
// What a packet may be filled with beyond the allowance. See Note [Guesses].
inline constexpr size_t kFewCellsBytes = 128;
inline constexpr size_t kBytesPerByteRead = 2;
inline constexpr size_t kBytesPerSureExtra = 16;
inline constexpr size_t kFreeBytesPerGuess = 16;  // For one packet, in a half-full heap.
// What a byte of a packet can come to in its reader's heap.
inline constexpr size_t kHeapBytesPerByte = 32;
inline constexpr int64_t kAsksOfScan = 16;
inline constexpr size_t kBytesReadPerDearAttempt = 4;
inline constexpr int kRoundTripsPerPacket = 8;
// An attempt's time lets it allocate more than this in small objects.
inline constexpr size_t kSmallObjectBytes = size_t{32} << 10;

// Further readers of a value are sent to earlier ones.
inline Hint kRelays{"relays"};
// Readers beyond these are redirected. The node that a copy came from counts as one. What is evaluated
// mostly spreads in regions, which have a tree of their own, so only its first packets need relays.
inline constexpr size_t kMaxReaders = 7;
inline constexpr size_t kMaxWaiters = 6;
// An input that many loans have mentioned is likely to be read to its end.
inline constexpr size_t kMaxWaitersForInput = 3;

// The large results of a node's own sparks become regions, as those of lent ones do.
inline Hint kOwnResults{"own_results"};
// Every collection visits them.
inline constexpr size_t kMostWatched = 4096;

// Large results are sealed before anybody asks. See Note [Outboxes].
inline Hint kEarlySeals{"early_seals"};

// A borrower keeps what so many loans of each code have brought or mentioned, for the next.
inline constexpr size_t kCachedLoans = 4;

// A reader asks for more of a region, and of those like it, than it waits for. See Note [Buying regions].
inline Hint kBuying{"buying"};
// What one family may have asked for and not yet decoded.
inline constexpr size_t kMostCreditBytes = size_t{32} << 20;
inline constexpr size_t kLimitPerCredit = 64;
// Beyond its credit, a wait may bring so many pieces.
inline constexpr size_t kFreePieces = 16;
// A purchase has all of a region sealed, so the credit must cover one part in so many.
inline constexpr int64_t kBytesPerCreditByte = 8;
inline constexpr size_t kMaxSiblings = 2048;
inline constexpr uint32_t kReadingsOfAColumn = 4;
inline constexpr uint64_t kLargestPerMeanColumn = 8;
inline constexpr uint32_t kWaitsPerWhole = 6;  // For one region, whatever its columns.
// It buys the regions that what it has read refers to.
inline Hint kBuyingLeads{"buying_leads"};
// A wait for a region that only others lead to spends this part of the credit on either side of the piece.
inline constexpr int64_t kCreditPerReach = 4;
// Asking for a range costs as much as moving so many pieces, so short columns are bought in runs.
inline constexpr uint64_t kPiecesPerRun = 4;
inline constexpr uint64_t kLongestRun = 16;
inline constexpr uint64_t kRowsRemembered = 64;
inline constexpr size_t kMostOrders = 32;

}  // namespace lazuli::policy
