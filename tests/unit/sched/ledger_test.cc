#include "sched/ledger.h"

#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

// A job whose root, while it spreads, loses all of its time and gains `speed` times as much.
class LedgerTest : public testing::Test {
 protected:
  void run(Duration time, double speed, Duration pending = {}) {
    for (const Time end = now_ + time; now_ < end; now_ += kStep) {
      if (ledger_.state() == Ledger::State::kSpreading) {
        ledger_.lose(kStep);
        ledger_.gain(std::chrono::duration_cast<Duration>(kStep * speed));
        spread_ += kStep;
      }
      ledger_.step(pending, now_);
    }
  }

  static constexpr Duration kStep = 1ms;

  Time now_{1h};
  Ledger ledger_{now_, 1};
  Duration spread_{};
};

TEST_F(LedgerTest, AJobThatGainsNeverRests) {
  run(10s, 1.5);
  EXPECT_EQ(ledger_.rests(), 0);
}

TEST_F(LedgerTest, AJobThatGainsNothingLosesUnderATenth) {
  run(10s, 0);
  EXPECT_LT(spread_, 1s);
}

TEST_F(LedgerTest, AJobThatStartsToGainIsNoticed) {
  run(1s, 0);
  const Duration before = spread_;
  run(10s, 4);
  EXPECT_GT(spread_ - before, 8s);
}

TEST_F(LedgerTest, WorkThatWaitsPaysForASlowStart) {
  run(500ms, 0, 20s);
  EXPECT_EQ(ledger_.rests(), 0);
}

TEST_F(LedgerTest, AGuessAtTheWorkThatWaitsCountsOnlyWhileItStands) {
  run(100ms, 0, 200s);
  run(10ms, 0, 100ms);
  EXPECT_EQ(ledger_.rests(), 1);
}

TEST_F(LedgerTest, ARestEndsWhenFarMoreWorkAppears) {
  run(1s, 0);
  while (ledger_.state() == Ledger::State::kSpreading) run(kStep, 0);
  EXPECT_EQ(ledger_.step(10s, now_), Ledger::State::kSpreading);
}

TEST_F(LedgerTest, ARestEndsSoonAfterALargeInputHasBeenSent) {
  while (ledger_.state() == Ledger::State::kSpreading) run(kStep, 0);
  for (const Time end = now_ + 200ms; now_ < end; now_ += kStep) {
    ledger_.set_investing(true, now_);
    ledger_.lose(kStep);
    ASSERT_EQ(ledger_.step({}, now_), Ledger::State::kResting);
  }
  ledger_.set_investing(false, now_);
  EXPECT_EQ(ledger_.step({}, now_ + 20ms), Ledger::State::kSpreading);
}

TEST_F(LedgerTest, AJobThatHasGainedMuchRestsBriefly) {
  run(10s, 8);
  while (ledger_.state() == Ledger::State::kSpreading) run(kStep, 0);
  const Duration before = spread_;
  run(1s, 8);
  EXPECT_GT(spread_ - before, 500ms);
}

TEST_F(LedgerTest, ADoubtfulGainCoversLossesButIsNotSaved) {
  for (const Time end = now_ + 8s; now_ < end;) {
    ledger_.gain_perhaps(4 * kStep);
    run(kStep, 0);
  }
  EXPECT_EQ(ledger_.rests(), 0);
  run(600ms, 0);
  EXPECT_EQ(ledger_.rests(), 1);
}

TEST_F(LedgerTest, LoansAreCalledInIfTheLossGrowsDuringARest) {
  run(10s, 1);
  while (ledger_.state() == Ledger::State::kSpreading) run(kStep, 0);
  EXPECT_EQ(ledger_.state(), Ledger::State::kResting);
  ledger_.lose(1s);
  EXPECT_EQ(ledger_.step({}, now_), Ledger::State::kCallingIn);
}

}  // namespace
}  // namespace lazuli::sched
