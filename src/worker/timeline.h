// What each of one node's evaluators spent its time on during one run, in a bounded number of equal
// intervals. When they run out, each two become one. Thread-safe: a change concerns the calling evaluator.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/spin_lock.h"
#include "base/time.h"
#include "heap/signal.h"
#include "worker/run.pb.h"

namespace lazuli::worker {

// Beyond this many, nodes share a timeline.
inline constexpr size_t kMaxTimelines = 64;

enum class Activity : uint8_t { kEvaluating, kCollecting, kCommunicating, kWaitingForData, kWaitingForTurn };

class Timeline {
 public:
  static constexpr Duration kFirstInterval = 1ms;
  static constexpr size_t kMaxIntervals = 512;

  struct Totals {
    Duration operator[](Activity activity) const { return times[static_cast<size_t>(activity)]; }
    // All but waiting.
    [[nodiscard]] Duration busy() const;

    std::array<Duration, 5> times{};
  };

  Timeline(Time start, size_t max_intervals, size_t evaluators)
      : start_(start), max_intervals_(max_intervals), lanes_(evaluators) {}

  void add(Activity activity, Time from, Time to);
  // Code that is running, or 0 if none is. It gets the time of evaluation since the last sample.
  void sample(uint32_t address);
  // Whether every evaluator waits for data from now on, until it does something else.
  void set_waiting(bool is_waiting, Time now);
  void end_wait(Time now);

  [[nodiscard]] Time start() const { return start_; }
  [[nodiscard]] Totals totals() const;
  [[nodiscard]] Totals own_totals() const;
  // How many evaluators have evaluated anything.
  [[nodiscard]] size_t evaluators_used() const;
  // Adds a timeline for each of those.
  void encode(const std::string& node, wire::Tally& tally) const;
  // Replaces the tally's profile.
  void encode_profile(wire::Tally& tally) const;

 private:
  struct Interval {
    Totals shares;
    uint32_t address = 0;
  };

  struct alignas(heap::kCacheLineBytes) Lane {
    void coarsen();
    [[nodiscard]] wire::Timeline encode(const std::string& name) const;

    mutable SpinLock lock;
    Duration interval = kFirstInterval;
    std::vector<Interval> intervals;
    Totals totals;
    absl::flat_hash_map<uint32_t, Duration> profile;
    Duration sampled{};
    std::optional<Time> waiting_since;
  };

  void add(Lane& lane, Activity activity, Time from, Time to) const;
  void end_wait(Lane& lane, Time now) const;

  Time start_;
  size_t max_intervals_;
  std::vector<Lane> lanes_;
};

// Evaluating, collecting or waiting for a turn to do so, as a mean over one interval.
double threads_at_work(const wire::Timeline& timeline, int index);

// The same for all of a job's timelines together, in the longest of their intervals.
struct Occupancy {
  explicit Occupancy(const wire::Tally& total);

  uint64_t interval_ns = 1;
  std::vector<double> threads;
};

}  // namespace lazuli::worker
