// The rows that a batch has been dealt and has not started: see Note [Batches]. It only keeps accounts.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/time.h"
#include "store/job.pb.h"

namespace lazuli::store {

class RowReserve {
 public:
  struct Entry {
    uint32_t number = 0;
    Row row;
    uint64_t first_start = 0;  // As in Lease.
    Time due;                  // It is returned then.
  };

  // `row_seconds` is a first guess at a row's time, or 0.
  RowReserve(Duration period, double row_seconds) : period_(period), row_seconds_(row_seconds) {}

  // Takes the followers of `deal`, which may have none. The first of them go to the idle lanes at once.
  void add(RootOrder& deal, size_t lanes, size_t idle_lanes, Time now);
  Entry take();
  [[nodiscard]] const std::deque<Entry>& entries() const { return entries_; }
  // A row has run for so long.
  void learn(Duration time);
  // How many to ask for. It is 0 until half of what the last deal left has gone.
  [[nodiscard]] size_t wanted(size_t lanes, size_t idle_lanes) const;

  // Returns the rows that are due by then, and gives when the next is.
  Time return_due(Time now);
  [[nodiscard]] bool has_returned() const { return !returned_.empty(); }
  std::vector<uint32_t> take_returned() { return std::exchange(returned_, {}); }

 private:
  Duration period_;
  double row_seconds_;  // The mean of the latest.
  size_t timed_ = 0;
  std::deque<Entry> entries_;
  Time first_due_ = kNever;  // No entry is due sooner.
  size_t level_ = 0;         // After the last deal.
  std::vector<uint32_t> returned_;
};

}  // namespace lazuli::store
