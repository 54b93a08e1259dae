#include "sched/local/allowance.h"

#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

// How many sparks block in a second, if each may as soon as it is allowed, while so many evaluators work.
int blocks_beside(int working) {
  constexpr Duration kStep = 50us;
  Allowance allowance;
  int blocks = 0;
  for (Time now{1h}; now < Time{1h + 1s}; now += kStep) {
    for (int evaluator = 0; evaluator < working; ++evaluator) allowance.repay(kStep, now);
    if (allowance.next_start() > now) continue;
    allowance.charge(5us, now);
    ++blocks;
  }
  return blocks;
}

TEST(Allowance, AChainSpendsLittleOnBlocking) { EXPECT_LT(blocks_beside(1) * 5us, 20ms); }

TEST(Allowance, WorkSideBySideIsNeverHeldUp) { EXPECT_EQ(blocks_beside(2), 1s / 50us); }

}  // namespace
}  // namespace lazuli::sched
