#include "sched/convoys.h"

#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

constexpr uint32_t kCode = 0x1000;
constexpr Time kStart = Time{} + 1s;

Value thunk(uint64_t number) { return Value{number * 64}; }

TEST(Convoys, TasksThatBlockOnDifferentThunksHoldNothing) {
  Convoys convoys(4);
  for (uint64_t task = 1; task < 100; ++task) convoys.on_blocked(kCode, thunk(task), kStart);
  EXPECT_FALSE(convoys.holds(kCode, kStart));
  EXPECT_EQ(convoys.first_release(kStart), kStart);
}

TEST(Convoys, AConvoyHoldsItsOwnCodeUntilOneOfItsTasksEnds) {
  Convoys convoys(4);
  for (int task = 0; task < 4; ++task) convoys.on_blocked(kCode, thunk(1), kStart);
  EXPECT_TRUE(convoys.holds(kCode, kStart));
  EXPECT_FALSE(convoys.holds(kCode + 64, kStart));
  EXPECT_TRUE(convoys.on_ended(kCode, kStart));
  EXPECT_FALSE(convoys.holds(kCode, kStart));
}

TEST(Convoys, OneThatNeverMovesLetsFewerAndFewerSparksStart) {
  Convoys convoys(4);
  Time now = kStart;
  int starts = 0;
  for (; now < kStart + 3s; now = convoys.first_release(now), ++starts)
    convoys.on_blocked(kCode, thunk(1), now);
  EXPECT_GT(starts, 8);
  EXPECT_LT(starts, 16);
}

TEST(Convoys, AnOldOneWhoseTasksNeverEndedHoldsForASecondAtMost) {
  Convoys convoys(2);
  for (const Time now : {kStart, kStart, kStart + 1h}) convoys.on_blocked(kCode, thunk(1), now);
  EXPECT_EQ(convoys.first_release(kStart + 1h), kStart + 1h + 1s);
}

}  // namespace
}  // namespace lazuli::sched
