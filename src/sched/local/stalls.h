// Counts the tasks that wait for an input, by their kind. Thread-safe; its answers may be a little stale.
//
// Note [Stalls]
// A task cannot leave its node. If it waits for an input, the next spark of its kind would probably wait for
// the same, and could then no longer go to a node that is free. So once a kind has a waiting task for each
// thread it is *held*: its sparks start ever more slowly until one ends, and are lent last. Other kinds start
// freely, and the node steals them as an idle one does. That is how it comes by the producers that it waits
// for. A recursion has many depths, so one that waits after it has made sparks counts for its whole code.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "policy/placement.h"
#include "sched/local/grains.h"

namespace lazuli::sched {

class Stalls {
 public:
  // Stands for all the kinds of a code.
  static Grains::Key any_depth(uint32_t code) { return {code, kAnyDepth}; }

  explicit Stalls(size_t width) : width_(width) {}

  // `each` is zero if it is unknown.
  void on_started(Grains::Key kind, Duration each, Time now);
  void on_stalled(Grains::Key kind);
  void on_resumed(Grains::Key kind);
  // Returns whether that may end a hold.
  bool on_ended(Grains::Key kind);

  [[nodiscard]] size_t size() const { return all_.tasks.load(std::memory_order_relaxed); }
  // When a spark of any kind may start. Each spark of a recursion may be of a kind of its own.
  [[nodiscard]] Time admission() const { return release(all_, policy::kStalledKindsAtOnce * width_); }
  [[nodiscard]] bool holds(Grains::Key kind, Time now) const {
    return size() >= width_ && now < std::max(release(counts_[slot_of(kind)], width_),
                                              release(counts_[slot_of(any_depth(kind.code))], width_));
  }
  // When the first of the holds ends, or `now` if there is none.
  [[nodiscard]] Time first_release(Time now) const;
  [[nodiscard]] std::vector<Grains::Key> held(Time now) const;

 private:
  static constexpr uint64_t kAnyDepth = UINT64_MAX;
  static constexpr int kSlotBits = 5;

  // Kinds that share a slot are counted as one.
  struct Count {
    std::atomic<uint32_t> tasks = 0;
    std::atomic<uint32_t> extra_starts = 0;
    std::atomic<Time> last_start{};
    std::atomic<Duration> each{};
    std::atomic<uint32_t> code = 0;  // These two are of the last to stall.
    std::atomic<uint64_t> depth_words = 0;
  };

  static size_t slot_of(Grains::Key kind) {
    return 2 * (kind.hash() >> (64 - kSlotBits)) + (kind.depth_words == kAnyDepth ? 1 : 0);
  }
  static void note_start(Count& count, size_t width, Duration each, Time now);
  static Time release(const Count& count, size_t width);

  size_t width_;
  Count all_;
  std::array<Count, 2 << kSlotBits> counts_;
};

}  // namespace lazuli::sched
