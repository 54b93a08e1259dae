// Tells a job that is too large for a node's disk from one that meets a fault there. One thread.
//
// Note [Usual room]
// A job waits without bound for a disk that refuses what `--node-disk` allows. But the disk may never have
// had so much room, and a job that leaks would then fill it for ever. The disk's *usual room* is the most
// that it has had to spare in the last day. A refused run has *outgrown* the disk if all of these hold:
//
//   - the disk had most of its usual room during the run, so nothing else had filled it;
//   - it had next to none later, so it is not merely sick;
//   - no other job on the node had spilled, or been refused.
//
// After several such runs in a row, the job's allowance here is what the disk has to spare. Past that it runs
// out of memory as on a small disk. The allowance halves with each further one, since the machine's other
// nodes and the job's snapshots take from the same room. Any other refused run takes from the count.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"

namespace lazuli::node {

class DiskRoom {
 public:
  // As spare_bytes(). Without one, no job is ever taken to have outgrown the disk.
  using Gauge = std::function<std::optional<size_t>()>;
  explicit DiskRoom(Gauge gauge) : gauge_(std::move(gauge)) {}

  // Returns when to call it again.
  Time step(Time now);
  // Returns the run's allowance, which is at most `most_bytes`.
  size_t begin_run(const std::string& job, size_t most_bytes, Time now);
  // A run that the disk refused has ended.
  void on_refused_run(const std::string& job, bool have_others_spilled, Time now);

 private:
  // Of a job that the disk has refused.
  struct Record {
    size_t usual_bytes = 0;  // It does not fall, so the job outlasts a fault of any length.
    int outgrown_runs = 0;
    Time last_run;
    // To spare, since its last run began.
    size_t most_bytes = 0;
    size_t least_bytes = SIZE_MAX;
  };

  void measure(Time now);

  const Gauge gauge_;
  std::optional<Time> measured_at_;
  std::array<size_t, 2> most_bytes_{};  // In this half of a day, and in the last.
  Time half_ends_at_;
  std::map<std::string, Record> records_;
};

}  // namespace lazuli::node
