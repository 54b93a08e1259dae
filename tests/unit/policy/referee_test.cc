#include "policy/referee.h"

#include <gtest/gtest.h>

#include <cmath>

namespace lazuli::policy {
namespace {

// A run on eight nodes, which is read ten times a second. One node would do a second's work in each.
class Judged : public testing::Test {
 protected:
  // `speed` and `work` are multiples of one node's.
  void pass(double seconds, double speed, double work, double moving = 1) {
    constexpr double kStep = 0.1;
    for (auto left = std::lround(seconds / kStep); left > 0; --left) {
      run_.age += kStep;
      run_.work += kStep * work;
      run_.moving += kStep * moving;
      run_.allocated_bytes += kStep * speed * 1e9;
      if (referee_.wants_copy()) {
        copy_age_ += kStep;
        referee_.note_copy({copy_age_, copy_age_, copy_age_ * 1e9});
      }
      referee_.note(run_);
    }
  }

  Referee referee_{/*is_from_main=*/true};
  Referee::Reading run_{.nodes = 8};
  double copy_age_ = 0;
};

TEST_F(Judged, APlainGainNeedsNoCopy) {
  pass(10, 4, 4);
  EXPECT_FALSE(referee_.wants_copy() || referee_.is_home());
}

TEST_F(Judged, IdlenessThatNothingMovingExplainsIsNoLoss) {
  pass(10, 0.25, 0.25, /*moving=*/0.001);
  EXPECT_FALSE(referee_.wants_copy() || referee_.is_home());
}

TEST_F(Judged, TheCopyShowsALossThatRepeatedWorkHides) {
  pass(0.2, 0.5, 1.5);
  EXPECT_TRUE(referee_.wants_copy());
  pass(2, 0.5, 1.5);
  EXPECT_TRUE(referee_.is_home());
}

TEST_F(Judged, TheCopyEndsAtTwiceItsSpeedButNotAtLess) {
  pass(10, 1.5, 1.5);
  EXPECT_TRUE(referee_.wants_copy());
  pass(10, 2.8, 2.8);
  EXPECT_FALSE(referee_.wants_copy() || referee_.is_home());
}

TEST_F(Judged, TrialsTakeEverLessOfALosingRun) {
  while (run_.age < 200) referee_.is_home() ? pass(0.1, 1, 1, 0) : pass(0.1, 0.5, 0.5);
  EXPECT_GT(referee_.seconds_at_home(), 0.85 * run_.age);
  pass(200, 1, 1, 0);
  EXPECT_FALSE(referee_.is_home());
}

TEST_F(Judged, EarlierGainsPayForAShortLoss) {
  pass(10, 4, 4);
  pass(3, 0.1, 0.1);
  EXPECT_FALSE(referee_.is_home());
  pass(6, 0.1, 0.1);
  EXPECT_TRUE(referee_.is_home());
}

TEST_F(Judged, ARunWhoseTablesHaveOwnersRacesButStaysSpread) {
  run_.has_owned_tables = true;
  pass(10, 0.1, 0.1);
  EXPECT_TRUE(referee_.wants_copy());
  EXPECT_EQ(referee_.seconds_at_home(), 0);
}

TEST_F(Judged, TheSmallFirstLevelsOfASearchStartNoCopy) {
  run_.has_owned_tables = true;
  for (const double work : {0.5, 0.5, 0.5, 1.0, 2.5, 2.5, 2.5, 2.5, 2.5}) {
    pass(0.1, work, work);
    EXPECT_FALSE(referee_.wants_copy());
  }
  pass(10, 2.5, 2.5);
  EXPECT_FALSE(referee_.wants_copy());
}

TEST_F(Judged, TablesEndTheCopyOnceTheyHaveMadeUpForTheirLossButNotInABurst) {
  run_.has_owned_tables = true;
  pass(5, 0.1, 0.1);
  pass(0.5, 8, 8);
  ASSERT_TRUE(referee_.wants_copy());
  pass(0.2, 8, 8);
  EXPECT_FALSE(referee_.wants_copy());
}

TEST_F(Judged, ARootThatFillsUpSpreadsAtOnce) {
  pass(1, 0.1, 0.1);
  ASSERT_TRUE(referee_.is_home());
  run_.root_live_share = 0.4;
  pass(0.1, 1, 1);
  EXPECT_FALSE(referee_.is_home());
}

}  // namespace
}  // namespace lazuli::policy
