// Bounds the memory of what a node evaluates though nothing has demanded or sparked it. Not thread-safe.
//
// Note [Guesses]
// What a guess has made belongs to the program's own data, so no collection takes it back, and nobody can
// tell later whether it was read. And one reader may come to hold a copy of what every node has guessed. So
// the root has one allowance, a small part of the memory limit, and the job's other nodes share a second.
// Guesses are charged what they allocate, and a large object before it is made. They are credited only what a
// collection proves to be gone, which it cannot for what was sent away. Beyond the allowance, a fetch is
// given a few cells, and a multiple of what its reader has just read. So a long list still takes few round
// trips.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "heap/heap.h"

namespace lazuli::graph {

class Guesses {
 public:
  explicit Guesses(const heap::Heap& heap) : heap_(heap) {}

  // How many nodes share this one's allowance.
  void set_sharers(size_t count) { sharers_ = std::max<size_t>(count, 1); }
  [[nodiscard]] size_t sharers() const { return sharers_; }
  // So much of what was charged goes to a reader who has not earned it.
  void note_sent(size_t bytes) { sent_bytes_ += bytes; }
  void charge(size_t bytes) {
    notice_collections();
    fresh_bytes_ += bytes;
  }
  // What is left of the allowance.
  size_t room_bytes() {
    notice_collections();
    const size_t allowance_bytes = heap_.limit_bytes() / kLimitPerAllowance / sharers_;
    return allowance_bytes - std::min(allowance_bytes, std::max(survived_bytes_ + fresh_bytes_, sent_bytes_));
  }

 private:
  static constexpr size_t kLimitPerAllowance = 64;

  void notice_collections() {
    const heap::Statistics& now = heap_.statistics();
    const bool has_had_major = now.major_collections != seen_.major_collections;
    if (!has_had_major && now.minor_collections == seen_.minor_collections) return;
    // What has survived was copied, or was born old.
    const size_t old_bytes = heap_.old_bytes();
    const size_t kept_bytes =
        now.copied_bytes - seen_.copied_bytes + old_bytes - std::min(old_bytes, seen_old_bytes_);
    survived_bytes_ = has_had_major ? std::min(survived_bytes_ + fresh_bytes_, now.live_bytes)
                                    : survived_bytes_ + std::min(fresh_bytes_, kept_bytes);
    fresh_bytes_ = 0;
    seen_ = now;
    seen_old_bytes_ = old_bytes;
  }

  const heap::Heap& heap_;
  size_t sharers_ = 1;
  size_t sent_bytes_ = 0;
  size_t fresh_bytes_ = 0;     // Allocated since the last collection.
  size_t survived_bytes_ = 0;  // At most so much of the rest is live.
  heap::Statistics seen_;
  size_t seen_old_bytes_ = 0;
};

}  // namespace lazuli::graph
