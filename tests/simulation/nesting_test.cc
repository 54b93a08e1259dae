// Long chains of waits and of attempts end, at a cost that follows their length.
#include <gmock/gmock.h>

#include "policy/referee.h"
#include "simulation/known_bug.h"
#include "simulation/trial.h"

namespace lazuli::simulation {
namespace {

Program nested(const char* kind, int size) {
  return Program::compile(LAZULI_SOURCE_DIR "/tests/simulation/Nested.hs", {kind, std::to_string(size)});
}

// Each timeout makes tasks, and so allocates.
TEST(Nesting, ARecursionThroughParAnyAllocatesInProportionToItsDepth) {
  for (const char* kind : {"last", "first"}) {
    const auto allocated = [&](int depth) {
      Trial trial(nested(kind, depth), 1, 1ms);
      trial.finish();
      EXPECT_EQ(trial.answer().output, "True\n");
      return store::counter(trial.stats(), "allocated_bytes");
    };
    EXPECT_LT(allocated(4000), 6 * allocated(1000)) << kind;
  }
}

// Each level may go deeper, which never ends, or stop, which is true at one depth only.
TEST(Nesting, ADeepWinnerIsNotStarvedByTheRecursionBesideIt) {
  const Duration shallow = Trial(nested("descent", 1), 1, 1ms).finish();
  Trial trial(nested("descent", 100), 1, 1ms);
  const bool is_answered = trial.run_until_answered(trial.network().now() + 3 * shallow);
  KNOWN_BUG(EXPECT_TRUE(is_answered), "is_answered");
}

TEST(Nesting, APortfolioOnSeveralNodesTakesLittleLongerThanOnOneThread) {
  const ScopedSwitch no_race(policy::kRace, false);
  const Program program = nested("portfolio", 400'000);
  const Duration alone = Trial(program, 1, 1ms).finish();
  Trial trial(program, 4, 1ms);
  EXPECT_LT(trial.finish(), 2 * alone);
  EXPECT_EQ(trial.answer().output, "True\n");
}

TEST(Nesting, TheBytesOfAChainOfRequestsFollowItsLength) {
  const ScopedSwitch no_retreat(policy::kRetreat, false);
  const auto bytes = [&](int items) {
    const Program program = nested("fold", items);
    Trial trial(program, 2, 200us);
    trial.finish();
    EXPECT_EQ(trial.answer(), program.evaluate());
    EXPECT_GT(trial.stats().sparks_stolen(), items / 4);
    return trial.stats().graph_bytes_sent();
  };
  EXPECT_LT(bytes(1200), 6 * bytes(300));
}

// The blocks come to 128 MB.
TEST(Par, AnIVarThatOtherNodesHaveSeenIsFreed) {
  const ScopedSwitch no_retreat(policy::kRetreat, false);
  const Program program = nested("forks", 200);
  Trial trial(program, 2, 200us);
  trial.finish();
  EXPECT_EQ(trial.answer(), program.evaluate());
  EXPECT_GT(trial.stats().sparks_stolen(), 100);
  EXPECT_LT(trial.stats().peak_live_bytes(), 24 << 20);
}

}  // namespace
}  // namespace lazuli::simulation
