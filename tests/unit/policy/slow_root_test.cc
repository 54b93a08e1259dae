#include "policy/slow_root.h"

#include <gtest/gtest.h>

namespace lazuli::policy {
namespace {

struct Pulses {
  // `busy` is how many of the other nodes' threads have work.
  Duration go_on(Duration span, double root_share, double others_share, double busy = 2) {
    Duration lost{};
    for (const Time end = now + span; now < end;) {
      now += 250ms;
      root = {root.wanted + 0.25, root.had + 0.25 * root_share};
      others = {others.wanted + 0.25 * busy, others.had + 0.25 * busy * others_share};
      lost = judge.note(root, others, now);
    }
    return lost;
  }

  SlowRoot judge;
  SlowRoot::Use root;
  SlowRoot::Use others;
  Time now;
};

TEST(SlowRoots, LoseTimeUntilTheyRecover) {
  Pulses run;
  EXPECT_EQ(run.go_on(1h, 1, 1), 0s);
  EXPECT_NEAR(seconds(run.go_on(10s, 0.2, 1)), 8, 0.1);
  EXPECT_NEAR(seconds(run.go_on(10s, 0.2, 1, 0)), 16, 0.1);
  EXPECT_EQ(run.go_on(1s, 0.9, 1), 0s);
  EXPECT_LT(run.go_on(1s, 0.2, 1), 1s);
}

TEST(SlowRoots, StayWhereNoNodeIsKnownToBeFaster) {
  EXPECT_EQ(Pulses().go_on(1min, 0.1, 0.25), 0s);
  Pulses idle;
  idle.go_on(1min, 1, 1);
  EXPECT_EQ(idle.go_on(1min, 0.1, 1, 0), 0s);
}

TEST(SlowRoots, HaveIdleNodesTryTheirProcessorsEverMoreRarely) {
  Pulses run;
  run.go_on(1min, 1, 1, 0);
  EXPECT_EQ(run.judge.probes(), 0);
  run.go_on(2s, 0.2, 1, 0);
  EXPECT_EQ(run.judge.probes(), 1);
  run.go_on(1h, 0.2, 1, 0);
  EXPECT_LT(run.judge.probes(), 13);
  EXPECT_GT(run.go_on(SlowRoot::kProbeLength, 0.2, 1, 1), 1min);
}

}  // namespace
}  // namespace lazuli::policy
