#include "policy/ledger.h"

#include <gtest/gtest.h>

namespace lazuli::policy {
namespace {

// A job whose root has four threads. While it spreads, all of them go on messages, and the other nodes do
// `speed` times their work.
class LedgerTest : public testing::Test {
 protected:
  void run(Duration time, double speed, Duration pending = {}) {
    const Duration work = std::chrono::duration_cast<Duration>(kWidth * kStep * speed);
    run(time, {work, kWidth * kStep}, {kWidth * kStep}, pending);
  }
  void run(Duration time, const Effort& spreading, const Effort& resting, Duration pending = {}) {
    for (const Time end = now_ + time; now_ < end;) {
      const bool rests = now_ < rests_until_;
      if (!rests) ledger_.reopen();
      spread_ += rests ? Duration{} : kStep;
      ledger_.book(rests ? resting : spreading, {}, now_ += kStep);
      const Duration rest = ledger_.judge(pending);
      if (rest == Duration{}) continue;
      rests_until_ = now_ + rest;
      ++rests_;
    }
  }
  void run_until_rest() {
    while (now_ >= rests_until_) run(kStep, 0);
  }

  static constexpr Duration kStep = 1ms;
  static constexpr int kWidth = 4;

  Time now_{1h};
  Ledger ledger_{now_, kWidth};
  Time rests_until_;
  int rests_ = 0;
  Duration spread_{};
};

TEST_F(LedgerTest, AJobThatGainsNeverRests) {
  run(10s, 1.5);
  EXPECT_EQ(rests_, 0);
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
  run(500ms, 0, kWidth * 20s);
  EXPECT_EQ(rests_, 0);
}

TEST_F(LedgerTest, AGuessAtTheWorkThatWaitsCountsOnlyWhileItStands) {
  run(100ms, 0, 200s);
  run(10ms, 0, 100ms);
  EXPECT_EQ(rests_, 1);
}

TEST_F(LedgerTest, AFirstRestIsNoLongerThanItsLoss) {
  run_until_rest();
  EXPECT_LE(rests_until_ - now_, spread_);
}

TEST_F(LedgerTest, AJobThatHasGainedMuchRestsBriefly) {
  run(10s, 8);
  run(20s, 0);
  run_until_rest();
  const Duration before = spread_;
  run(1s, 8);
  EXPECT_GT(spread_ - before, 500ms);
}

TEST_F(LedgerTest, APhaseThatGainsPaysForASlowOneAsLong) {
  run(2s, 4);
  run(2s, 0.25);
  EXPECT_EQ(rests_, 0);
}

TEST_F(LedgerTest, CollectionsThatTheRootIsSparedAreAGain) {
  run(10s, {.work = kStep, .overhead = kWidth * kStep, .collected = 4 * kStep}, {kWidth * kStep});
  EXPECT_EQ(rests_, 0);
}

TEST_F(LedgerTest, AWaitForEvaluationIsNoLoss) {
  run(10s, Effort{kStep}, {});
  run(10s, Effort{}, {});
  EXPECT_EQ(rests_, 0);
}

TEST_F(LedgerTest, AChainThatHopsBetweenNodesIsALoss) {
  run(10s, {kStep / 4, 3 * kStep / 4}, {kStep});
  EXPECT_LT(spread_, 1500ms);
}

TEST_F(LedgerTest, ALossDuringARestDoesNotLengthenIt) {
  run(10s, 0);
  run_until_rest();
  const Time end = rests_until_;
  run(end - now_ - kStep, {}, {{}, kWidth * kStep});
  EXPECT_EQ(rests_until_, end);
}

}  // namespace
}  // namespace lazuli::policy
