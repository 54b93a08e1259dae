#include "sched/local/stalls.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

constexpr Grains::Key kKind{0x1000, 8};
constexpr Grains::Key kOther{0x1040, 8};
constexpr Time kStart = Time{} + 1s;

void stall(Stalls& stalls, Grains::Key kind, Time now) {
  stalls.on_started(kind, {}, now);
  stalls.on_stalled(kind);
}

TEST(Stalls, FewerTasksThanThreadsHoldNothing) {
  Stalls stalls(4);
  for (int task = 0; task < 3; ++task) stall(stalls, kKind, kStart);
  EXPECT_FALSE(stalls.holds(kKind, kStart));
  EXPECT_EQ(stalls.first_release(kStart), kStart);
}

TEST(Stalls, AKindHoldsOnlyItselfAndOnlyWhileItsTasksWait) {
  Stalls stalls(4);
  for (int task = 0; task < 4; ++task) stall(stalls, kKind, kStart);
  EXPECT_THAT(stalls.held(kStart), testing::ElementsAre(kKind));
  EXPECT_FALSE(stalls.holds(kOther, kStart));
  EXPECT_LE(stalls.admission(), kStart);
  stalls.on_resumed(kKind);
  EXPECT_FALSE(stalls.holds(kKind, kStart));
}

TEST(Stalls, ARecursionIsHeldAtEveryDepth) {
  Stalls stalls(4);
  for (uint64_t depth = 1; depth <= 4; ++depth) {
    stalls.on_started({kKind.code, depth}, {}, kStart);
    stalls.on_stalled(Stalls::any_depth(kKind.code));
  }
  EXPECT_TRUE(stalls.holds(kKind, kStart));
  EXPECT_FALSE(stalls.holds(kOther, kStart));
}

TEST(Stalls, OneThatNeverMovesLetsFewerAndFewerSparksStart) {
  Stalls stalls(4);
  int starts = 0;
  for (Time now = kStart; now < kStart + 3s; now = stalls.first_release(now), ++starts)
    stall(stalls, kKind, now);
  EXPECT_GT(starts, 8);
  EXPECT_LT(starts, 16);
}

TEST(Stalls, AHoldLastsForASecondAtMostAndFarLessOnceATaskHasEnded) {
  Stalls stalls(2);
  for (int task = 0; task < 20; ++task) stall(stalls, kKind, kStart);
  EXPECT_EQ(stalls.first_release(kStart), kStart + 1s);
  EXPECT_TRUE(stalls.on_ended(kKind));
  EXPECT_LT(stalls.first_release(kStart), kStart + 10ms);
}

TEST(Stalls, ARecursionWhoseSparksAllWaitIsSlowedToo) {
  Stalls stalls(1);
  for (uint64_t depth = 0; depth < 32; ++depth) stall(stalls, {kKind.code, depth}, kStart);
  EXPECT_GT(stalls.admission(), kStart);
}

}  // namespace
}  // namespace lazuli::sched
