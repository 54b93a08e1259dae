// What lending has lately lost a job's root. Not thread-safe.
//
// Note [Debt]
// A loan saves the root its sparks' time. It costs the time for which the root's threads move data, and that
// for which they stand idle soon afterwards. Neither cost is known beforehand, so what is not repaid raises
// the price of the next loan: a root in debt lends only from lists that are long enough to repay it. A debt
// is bounded, and is slowly forgiven, so a job keeps trying at a small cost.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/switch.h"
#include "base/time.h"

namespace lazuli::policy {

inline Hint kDebt{"debt"};

class Debt {
 public:
  // The root's node has `width` threads.
  explicit Debt(size_t width) : width_(static_cast<int64_t>(width)) {}

  // `work` is zero if it is unknown.
  void on_lent(Duration work, Time now);
  // `moved` is all the time that its threads have spent on moving data. So many are `idle` from now on.
  void book(Duration moved, size_t idle, Time now);
  // The root needs the other nodes' memory, whatever that costs.
  void forgive() { debt_ = std::min(debt_, Duration{}); }
  // To add to the time that a loan takes.
  [[nodiscard]] Duration surcharge() const;
  // The least input that should draw a spark, which takes `each`, to another node. 0 stands for any.
  [[nodiscard]] size_t least_drawing_bytes(Duration each, bool is_in_list) const;
  // For how long the surcharge has been more than a few round trips.
  [[nodiscard]] Duration time_in_debt() const { return time_in_debt_; }

 private:
  void add(Duration loss);

  int64_t width_;
  Duration debt_{};
  Duration time_in_debt_{};
  Time lent_at_;
  Duration aftermath_{};
  // As of the last booking.
  Time booked_at_;
  Duration moved_{};
  int64_t idle_ = 0;
};

}  // namespace lazuli::policy
