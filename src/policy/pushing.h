// When the entries of a write-once table are worth pushing, and to whom: see Note [Write-once tables].
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace lazuli::policy {

// Whether to look up and push the thunks of a code that cost so much. One that has been chosen stays so
// through the noise of its samples.
bool is_worth_an_entry(Duration cost, bool is_chosen);
// Whether to end a run so as to claim an entry that costs so much. Samples miss the dearest entries.
bool is_claimed_at_once(Duration cost, bool was_so);
// How large a value may be, if pushing it is to cost less than finding it again in this time.
int64_t words_worth(Duration time);

// How many words may be spelt to find the key of a thunk that costs so much.
int64_t key_words(Duration cost);

// The most nodes, beside the root, that push to each other.
size_t group_size();
// For how long others wait for an entry that is under way.
// The claimant may not get a turn, so that is a small part of the run's `age`.
Duration claim_life(Duration age);
// For how long an entry of a memo table is under way before its node claims it.
Duration time_to_claim(Duration round_trip);

// How many times further apart letters may be than they could, after one has come with so many changes. They
// are put off until the work that is repeated meanwhile is about what they cost.
double next_delay(double delay, size_t changes, size_t contested);

struct Push {
  double delay = 1;
  size_t readers = 0;
  size_t bytes = 0;  // To all of them.
  double link_bytes_per_second = 0;
};
// From one push to the next.
Duration push_interval(const Push& push);

// What the entries that a node was sent have gained it. It wants them until it has lost what it began with,
// and again once a small share of the time has made up for that. While it looks nothing up, as in a rest, it
// keeps up with the others, or its next spark would have all their work to repeat.
struct ReaderAccount {
  Duration gain{};
  bool wants = true;
};
struct EntriesRead {
  Duration saved{};
  size_t received = 0;
  size_t lookups = 0;
  Duration elapsed{};
  size_t received_bytes = 0;
};
ReaderAccount weigh_entries(ReaderAccount account, const EntriesRead& reading);

}  // namespace lazuli::policy
