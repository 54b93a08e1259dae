// Counts what a job has spent against its limits, at its root. One thread.
//
// The time limit counts only time in which the job could run. So it leaves out a stop of this process, and a
// wait for the store to take the result. While the owner's jobs take turns, it counts this job's part.
#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "store/job.pb.h"

namespace lazuli::store {

class JobMeter {
 public:
  JobMeter(const RootOrder& order, Time now);

  // Counts the time since the last call. `cpu_seconds` is this attempt's total.
  void advance(Time now, double cpu_seconds, bool could_run);
  void set_pace(double pace) { pace_ = pace; }

  [[nodiscard]] const Spent& spent() const { return spent_; }
  // A message for the user, once a limit has been reached.
  [[nodiscard]] std::optional<std::string> excess() const;
  // The time limit cannot be reached sooner. It is no longer than `at_most`.
  [[nodiscard]] Duration time_left(Duration at_most) const;

 private:
  const JobLimits limits_;
  const double earlier_cpu_seconds_;
  Spent spent_;
  double pace_;
  Time counted_until_;
};

}  // namespace lazuli::store
