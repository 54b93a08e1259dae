// How many bytes of regions a reader may ask for before anything needs them. Thread-safe.
//
// Note [Credit]
// A wait earns twice what could have been moved meanwhile, and a byte that is decoded earns two. So waits
// take a bounded share of the time that the data does, what goes unread is a bounded multiple of what is
// read, and a reader that uses all that it gets doubles its lead each round trip, as TCP's window does.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace lazuli::policy {

// What a reader has done with one family of regions since its credit was last worked out.
struct Reading {
  int64_t credit_bytes = 0;  // What was left then, less what has been asked for since. It may be negative.
  uint64_t waits = 0;        // That have begun.
  Duration waited{};         // By those that have ended.
  uint64_t decoded_bytes = 0;
  Duration round_trip{};
  double link_bytes_per_second = 0;
  int64_t most_bytes = 0;  // That the node can spare for it.
};

// At most `most_bytes`.
int64_t credit_bytes(const Reading& reading);

}  // namespace lazuli::policy
