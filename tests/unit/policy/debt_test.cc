#include "policy/debt.h"

#include <gtest/gtest.h>

namespace lazuli::policy {
namespace {

class DebtTest : public testing::Test {
 protected:
  // All four threads wait for the loan.
  void lend(Duration work, Duration moving, Duration wait) {
    debt_.on_lent(work, now_);
    debt_.book(moved_, 4, now_);
    debt_.book(moved_ += moving, 0, now_ += wait);
  }

  Debt debt_{4};
  Time now_{1h};
  Duration moved_{};
};

TEST_F(DebtTest, LoansThatPayLeaveNone) {
  for (int round = 0; round < 100; ++round) lend(100ms, 10ms, 5ms);
  EXPECT_EQ(debt_.surcharge(), 0ms);
}

TEST_F(DebtTest, WaitingAndMovingEachRaiseThePrice) {
  lend(4ms, 0ms, 10ms);
  const Duration first = debt_.surcharge();
  EXPECT_GT(first, 1ms);
  lend(4ms, 40ms, 0ms);
  EXPECT_GT(debt_.surcharge(), first + 1ms);
}

TEST_F(DebtTest, AWaitForALongSparkCostsLittle) {
  debt_.on_lent({}, now_);
  for (int step = 0; step < 100; ++step) debt_.book({}, 4, now_ += 1ms);
  EXPECT_LT(debt_.surcharge(), 10ms);
}

TEST_F(DebtTest, ShortSparksThenFollowOnlyShardsAndLargeInputs) {
  EXPECT_EQ(debt_.least_drawing_bytes(1ms, false), 0);
  lend(0ms, 1s, 0ms);
  EXPECT_EQ(debt_.least_drawing_bytes(1s, true), 0);
  EXPECT_EQ(debt_.least_drawing_bytes(1ms, true), 8192);
  EXPECT_GT(debt_.least_drawing_bytes(1ms, false), 1'000'000);
}

TEST_F(DebtTest, AnyDebtIsRepaidByALongListOrForgiven) {
  lend(0ms, 1h, 0ms);
  lend(1min, 0ms, 0ms);
  EXPECT_EQ(debt_.surcharge(), 0ms);
  lend(0ms, 1h, 0ms);
  EXPECT_GT(debt_.surcharge(), 10ms);
  debt_.book(moved_, 0, now_ + 5min);
  EXPECT_EQ(debt_.surcharge(), 0ms);
}

}  // namespace
}  // namespace lazuli::policy
