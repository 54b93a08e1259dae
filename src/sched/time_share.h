// Holds an activity to a share of the time. Not thread-safe.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace lazuli::sched {

class TimeShare {
 public:
  TimeShare(Duration first_credit, Duration most_credit, Time now)
      : credit_(first_credit), most_credit_(most_credit), earned_until_(now) {}

  // The share is one in `parts`, since the last call.
  void earn(int parts, Time now) {
    if (now <= earned_until_) return;
    credit_ = std::min(credit_ + (now - earned_until_) / parts, most_credit_);
    earned_until_ = now;
  }
  void charge(Duration time) { credit_ -= time; }
  [[nodiscard]] Duration credit() const { return credit_; }

 private:
  Duration credit_;
  Duration most_credit_;
  Time earned_until_;
};

}  // namespace lazuli::sched
