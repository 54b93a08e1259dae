#include "policy/outlook.h"

#include <gtest/gtest.h>

namespace lazuli::policy {
namespace {

struct Job {
  // Each second has four readings. A second of work takes that much weight away.
  void run(int seconds, double threads, double rate) {
    for (int step = 0; step < 4 * seconds; ++step) {
      now.seconds += 0.25;
      now.work_seconds += threads / 4;
      now.waiting -= rate * threads / 4;
      outlook.note(now);
    }
  }
  [[nodiscard]] Outlook::Estimate estimate(bool is_from_snapshot = false) const {
    return outlook.estimate(is_from_snapshot).value_or(Outlook::Estimate{-1, -1});
  }

  Outlook::Reading now{.waiting = 1};
  Outlook outlook;
};

TEST(Outlooks, FollowTheWorkThoughTheJobsShareOfTheClusterChanges) {
  Job job;
  job.run(10'000, 4, 1e-5);
  EXPECT_NEAR(job.estimate().share_done, 0.4, 0.01);
  EXPECT_NEAR(job.estimate().seconds_left, 15'000, 100);
  job.run(10'000, 1, 1e-5);
  EXPECT_NEAR(job.estimate().share_done, 0.5, 0.01);
  EXPECT_NEAR(job.estimate().seconds_left, 50'000, 500);
}

TEST(Outlooks, IgnoreOneReadingThatMissesASparkOnItsWay) {
  Job job;
  job.run(3, 1, 0.1);
  Outlook::Reading dip = job.now;
  dip.waiting = 0.1;
  job.outlook.note(dip);
  job.run(1, 1, 0.1);
  EXPECT_NEAR(job.estimate().seconds_left, 6, 0.7);
}

TEST(Outlooks, AreWithdrawnWhenTheWeightStopsFalling) {
  Job job;
  job.run(10, 1, 0.05);
  job.run(10, 1, 0);
  EXPECT_FALSE(job.outlook.estimate(false));
}

TEST(Outlooks, WaitForARoundToOutlastAllBeforeIt) {
  Job job;
  job.run(10, 1, 0.1);
  job.now.waiting = 1;
  ++job.now.round;
  job.run(9, 1, 0.01);
  EXPECT_FALSE(job.outlook.estimate(false));
  job.run(11, 1, 0.01);
  EXPECT_NEAR(job.estimate().seconds_left, 80, 1);
}

TEST(Outlooks, CountWhatASnapshotHadDone) {
  Job job{.now = {.waiting = 0.4}};
  job.run(10, 1, 0.01);
  EXPECT_NEAR(job.estimate(true).share_done, 0.7, 0.01);
}

}  // namespace
}  // namespace lazuli::policy
