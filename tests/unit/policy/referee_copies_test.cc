// A run that loses by spreading should have a copy, whatever went before.
#include <gtest/gtest.h>

#include <cmath>

#include "policy/referee.h"
#include "simulation/known_bug.h"

namespace lazuli::policy {
namespace {

// A run on eight nodes, which is read ten times a second.
class LosingRun : public testing::Test {
 protected:
  // Both speeds are multiples of one node's.
  void pass(double seconds, double speed, double copy_speed = 1) {
    constexpr double kStep = 0.1;
    constexpr double kBytesPerSecond = 1e9;
    for (auto left = std::lround(seconds / kStep); left > 0; --left) {
      run_.age += kStep;
      run_.moving += kStep;
      run_.work += kStep * speed;
      run_.allocated_bytes = run_.work * kBytesPerSecond;
      if (referee_.wants_copy()) {
        copy_.age += kStep;
        copy_.work += kStep * copy_speed;
        copy_.allocated_bytes = copy_.work * kBytesPerSecond;
        referee_.note_copy(copy_);
      } else {
        copy_ = {};
      }
      referee_.note(run_);
    }
  }

  Referee referee_{/*is_from_main=*/true};
  Referee::Reading run_{.nodes = 8};
  Referee::Milestone copy_;
};

TEST_F(LosingRun, KeepsItsCopy) {
  pass(60, 0.1);
  EXPECT_TRUE(referee_.wants_copy());
}

TEST_F(LosingRun, GetsAnotherCopyIfTheFirstDies) {
  pass(0.5, 0.1);
  ASSERT_TRUE(referee_.wants_copy());
  referee_.on_copy_lost();
  --run_.nodes;
  pass(60, 0.1);
  KNOWN_BUG(EXPECT_TRUE(referee_.wants_copy()), "wants_copy");
}

TEST_F(LosingRun, HasACopyThoughItsFirstPhaseGained) {
  pass(5, 8);
  ASSERT_FALSE(referee_.wants_copy());
  pass(600, 0.1);
  KNOWN_BUG(EXPECT_TRUE(referee_.wants_copy()), "wants_copy");
}

TEST_F(LosingRun, KeepsACopyThatStartsSlowly) {
  pass(0.1, 0.6);
  ASSERT_TRUE(referee_.wants_copy());
  pass(0.6, 0.6, /*copy_speed=*/0.06);
  pass(60, 0.1);
  KNOWN_BUG(EXPECT_TRUE(referee_.wants_copy()), "wants_copy");
}

}  // namespace
}  // namespace lazuli::policy
