#include "sched/members/fair_share.h"

#include <gtest/gtest.h>

#include <vector>

namespace lazuli::sched {
namespace {

using Key = FairShare::JobKey;

// The milliseconds that each job gets.
std::map<Key, int> run(FairShare& shares, const std::vector<Key>& ready, int milliseconds) {
  std::map<Key, int> got;
  Key job = ready.front();
  for (int i = 0; i < milliseconds; ++i) {
    job = shares.choose(ready, job).value_or(job);
    shares.charge(job, 1ms);
    ++got[job];
  }
  return got;
}

TEST(FairShare, ManyJobsGainAUserNothing) {
  FairShare shares;
  shares.add(1, "one");
  for (const Key job : {2, 3, 4}) shares.add(job, "many");
  auto got = run(shares, {1, 2, 3, 4}, 6000);
  EXPECT_NEAR(got[1], 3000, 10);
  for (const Key job : {2, 3, 4}) EXPECT_NEAR(got[job], 1000, 10);
}

TEST(FairShare, AShortJobRunsAtOnceBesideLongOnes) {
  FairShare shares;
  shares.add(1, "busy");
  shares.add(2, "other");
  run(shares, {1, 2}, 10'000);
  shares.add(3, "new");
  EXPECT_GE(run(shares, {1, 2, 3}, 100)[3], 97);
}

TEST(FairShare, AShortJobRunsAtOnceBesideItsOwnersLongOneWhichPaysForIt) {
  FairShare shares;
  shares.add(1, "owner");
  shares.add(2, "other");
  run(shares, {1, 2}, 10'000);
  shares.add(3, "owner");
  shares.set_breadth(3, 1);
  EXPECT_GE(run(shares, {1, 2, 3}, 100)[3], 97);
  shares.remove(3);
  EXPECT_NEAR(run(shares, {1, 2}, 1100)[1], 500, 10);
}

TEST(FairShare, AHigherPriorityTakesAllOfItsUsersTimeAndNoneOfAnothers) {
  FairShare shares;
  shares.add(1, "ada");
  shares.add(2, "bob", -5);
  run(shares, {1, 2}, 10'000);
  for (const Key job : {3, 4}) shares.add(job, "ada", 7);
  auto got = run(shares, {1, 2, 3, 4}, 20'000);
  EXPECT_LE(got[1], 1);
  EXPECT_NEAR(got[2], 10'000, 200);
  EXPECT_NEAR(got[3], got[4], 20);
  // It has saved nothing up meanwhile.
  shares.add(5, "ada");
  EXPECT_NEAR(run(shares, {1, 5}, 2000)[1], 1000, 250);
}

TEST(FairShare, UsersGetTimeByTheirWeights) {
  FairShare shares;
  shares.add(1, "ada");
  shares.set_weights({{"ada", 3}, {"cy", 0.5}});
  shares.add(2, "bob");
  shares.add(3, "cy");
  run(shares, {1, 2, 3}, 5000);
  auto got = run(shares, {1, 2, 3}, 9000);
  EXPECT_NEAR(got[1], 6000, 50);
  EXPECT_NEAR(got[3], 1000, 50);
  shares.set_weights({});
  EXPECT_NEAR(run(shares, {1, 2, 3}, 9000)[1], 3000, 50);
}

TEST(FairShare, RowsOfOneSweepTakeLongTurnsButAnotherJobRunsAtOnce) {
  FairShare shares;
  for (const Key row : {1, 2}) shares.add(row, "ada", 0, /*sweep=*/7);
  EXPECT_EQ(run(shares, {1, 2}, 500)[1], 500);
  EXPECT_NEAR(run(shares, {1, 2}, 20'000)[2], 10'000, 1000);
  shares.add(3, "ada");
  EXPECT_GE(run(shares, {1, 2, 3}, 200)[3], 80);
}

TEST(FairShare, IdleTimeCannotBeSavedUp) {
  FairShare shares;
  shares.add(1, "busy");
  shares.add(2, "idle");
  EXPECT_EQ(run(shares, {1}, 10'000)[1], 10'000);
  EXPECT_NEAR(run(shares, {1, 2}, 2000)[2], 1200, 10);
}

TEST(FairShare, AStreamOfNewJobsEarnsCreditOnlyOnce) {
  FairShare shares;
  shares.add(0, "long");
  int long_job_ms = 0;
  for (Key job = 1; job <= 100; ++job) {
    shares.add(job, "stream");
    long_job_ms += run(shares, {0, job}, 60)[0];
    shares.remove(job);
  }
  EXPECT_NEAR(long_job_ms, 3000, 100);
}

TEST(FairShare, AUsersShortJobsDoNotStarveTheirLongOne) {
  FairShare shares;
  shares.add(0, "owner");
  int long_job_ms = 0;
  for (Key job = 1; job <= 500; ++job) {
    shares.add(job, "owner");
    long_job_ms += run(shares, {0, job}, 60)[0];
    shares.remove(job);
  }
  EXPECT_GT(long_job_ms, 500 * 60 / 6);
  run(shares, {0}, 1000);
  shares.add(501, "owner");
  EXPECT_GE(run(shares, {0, 501}, 100)[501], 97);
}

TEST(FairShare, ALongJobGetsAnEqualPartBesideASweepOfItsUser) {
  for (const uint64_t at_once : {1, 2, 5}) {
    FairShare shares;
    // These are on the node, and have no work there.
    for (Key idle = 1; idle <= 20; ++idle) shares.add(UINT64_MAX - idle, "owner");
    std::vector<Key> ready;
    Key next = 0;
    while (next <= at_once) shares.add(ready.emplace_back(next++), "owner");
    std::map<Key, int> got;
    Key job = 0;
    for (int milliseconds = 0; milliseconds < 60'000; ++milliseconds) {
      job = shares.choose(ready, job).value_or(0);
      shares.charge(job, 1ms);
      if (++got[job] < 150 || job == 0) continue;
      shares.remove(job);
      std::erase(ready, job);
      shares.add(ready.emplace_back(next++), "owner");
    }
    EXPECT_NEAR(got[0], 60'000.0 / static_cast<double>(at_once + 1), 1000) << at_once;
  }
}

TEST(FairShare, AUserOnFewNodesGetsMoreOfThisOneButAtMostHalf) {
  for (const auto& [breadth, expected_ms] : {std::pair{1.0, 2000}, {0.5, 3636}, {0.001, 10'000}}) {
    FairShare shares;
    std::vector<Key> ready;
    for (uint64_t job = 0; job < 10; ++job) shares.add(ready.emplace_back(job), std::to_string(job));
    shares.set_breadth(0, breadth);
    run(shares, ready, 10'000);
    EXPECT_NEAR(run(shares, ready, 20'000)[0], expected_ms, 150) << breadth;
  }
}

}  // namespace
}  // namespace lazuli::sched
