// Counts what a job has spent against its limits, at its root. One thread.
//
// The time limit counts only time in which the job could run. So it leaves out a stop of this process, any
// time in which its node is out of touch with a majority of the replicas, and a wait for the store to give
// code or input or to take the result. It also leaves out the turns that the owner's other jobs take, as
// measured by the nodes on which this one has work.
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
  void advance(Time now, double cpu_seconds, const Progress& progress, bool could_run);

  [[nodiscard]] const Spent& spent() const { return spent_; }
  // A message for the user, once a limit has been reached.
  [[nodiscard]] std::optional<std::string> excess() const;
  // The time limit cannot be reached sooner. It is no longer than `at_most`.
  [[nodiscard]] Duration time_left(Duration at_most) const;

 private:
  const JobLimits limits_;
  const double earlier_cpu_seconds_;
  Spent spent_;
  Time counted_until_;
};

}  // namespace lazuli::store
