// How much of a table each node should own. See Note [Policies].
//
// The maker of an exchange gets a like part of what every owner posts. When the last of that arrives tells
// how quick the owner is, whether its processor or its link holds it back. One that is late round after round
// gets less. One that would get very little gets none, unless the table needs its memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

// Without it, a node's speed is its number of threads.
inline Hint kMeasuredShares{"measured_shares"};

// What the maker has had from one owner in one exchange.
struct Delivery {
  double share = 0;  // Of the shards.
  size_t entries = 0;
  Duration took{};
};

// Each one's time for its own share, over a typical owner's. Empty if the exchange says too little.
std::vector<double> lateness(std::span<const Delivery> deliveries, size_t shards);
// Equal nodes often differ for a moment, and shards cost something to move. So it takes long to judge a small
// difference.
enum class Evidence : uint8_t { kNone, kShort, kLong };
Evidence evidence_of(size_t exchanges, Duration took);
// Not the maker, since its own mail needs no link. Nor one of many: its double share would save next to
// nothing, and double the round if it was quick only by chance.
bool may_lead(bool is_maker, size_t nodes);
// From a node's lateness in those exchanges. Only one that `may_lead` gets more than its threads.
double judged_speed(double speed, size_t threads, bool may_lead, std::vector<double> lateness,
                    Evidence evidence);

struct Candidate {
  double speed = 0;  // 0 if it cannot own any.
  double memory_bytes = 0;
  bool is_maker = false;
};

// They add up to 1. One candidate at least must have a speed.
std::vector<double> shares(std::span<const Candidate> candidates, double table_bytes);

// A node that owns nothing is not measured. After so long, it is tried with a third of its threads.
Duration time_until_retrial(int earlier_trials);

}  // namespace lazuli::policy
