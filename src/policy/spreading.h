// When data moves for good, from a node that finishes last to one that waits. See Note [Slack], Note
// [Policies] and Note [Hints].
#pragma once

#include <cstddef>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

inline Hint kGifts{"gifts"};
// Gifts go to any idle node, and not only to one that has no part of its own, as when it has just joined.
// With uneven traffic on six nodes of one machine, that raises the share of busy threads from 55% to over
// 70%. It is off because on 32 machines it lowered that from 29% to 20%. Turn it on for a job of hundreds of
// walks, in which one node is always last. See journal/gifts.md.
inline Switch kEvenHeaps{"even_heaps", false};
// A node has no part of its own if its heap is under this much and twice what it has been given.
inline constexpr size_t kEmptyHeapBytes = size_t{8} << 20;
// Idle time is forgotten at this rate.
inline constexpr Duration kSlackMemory = 16s;
// A smaller lead in slack is noise, or a job that is over soon. With the memory, it is a sixteenth of the
// time.
inline constexpr Duration kLeastLead = 1s;
// A larger gift stops its giver for too long, and each smaller one costs a loan in every later walk.
inline constexpr size_t kBestGiftBytes = size_t{4} << 20;
inline constexpr size_t kMostGiftBytes = size_t{32} << 20;
inline constexpr size_t kLimitPerGift = 16;
inline constexpr size_t kHeapBytesPerObject = 32;

// To cut and send so many bytes of a heap. They shrink to about a quarter on a slow link.
inline Duration price_of_gift(size_t bytes, double link_bytes_per_second) {
  const double each_ns = 1.5 + 0.25e9 / link_bytes_per_second;
  return Duration(static_cast<int64_t>(static_cast<double>(bytes) * each_ns));
}

}  // namespace lazuli::policy
