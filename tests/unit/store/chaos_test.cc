#include "unit/store/chaos.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace lazuli::store {
namespace {

TEST(Chaos, ThePromisesHold) {
  const auto seeds = chaos_seeds(100);
  ChaosReport total;
  for (const uint64_t seed : seeds) {
    const ChaosReport report = run_chaos(seed);
    EXPECT_EQ(report.violation, "") << "seed " << seed;
    total.acknowledged += report.acknowledged;
    total.refused += report.refused;
    total.unknown += report.unknown;
    total.faults += report.faults;
    total.disks_lost += report.disks_lost;
  }
  fmt::print("{} seeds: {} acknowledged, {} refused, {} unknown; {} faults and repairs, {} disks lost\n",
             seeds.size(), total.acknowledged, total.refused, total.unknown, total.faults, total.disks_lost);
  EXPECT_GT(total.acknowledged, seeds.size());
}

// A broken rule that only these faults show is guarded only if they also run with no rule broken.
TEST(Chaos, ThePromisesHoldWhileReplicasForget) {
  for (const uint64_t seed : chaos_seeds(12))
    EXPECT_EQ(run_chaos(seed, Rule::kNone, Faults::kOfMemory).violation, "") << "seed " << seed;
}

TEST(Chaos, ThePromisesHoldWhileReplicasHandOver) {
  for (const uint64_t seed : chaos_seeds(12))
    EXPECT_EQ(run_chaos(seed, Rule::kNone, Faults::kOfHeirs).violation, "") << "seed " << seed;
}

TEST(Chaos, ASeedRepeatsExactly) { EXPECT_EQ(run_chaos(7).fingerprint, run_chaos(7).fingerprint); }

struct NamedRule {
  Rule rule;
  const char* name;
  Faults faults = Faults::kOfAllKinds;  // Only to shorten the search.
};

class BrokenRule : public testing::TestWithParam<NamedRule> {};

TEST_P(BrokenRule, IsCaught) {
  for (uint64_t seed = 1; seed <= 3000; ++seed) {
    const std::string violation = run_chaos(seed, GetParam().rule, GetParam().faults).violation;
    if (violation.empty()) continue;
    fmt::print("seed {}: {}\n", seed, violation);
    EXPECT_EQ(run_chaos(seed, Rule::kNone, GetParam().faults).violation, "");
    return;
  }
  FAIL() << "no seed noticed";
}

INSTANTIATE_TEST_SUITE_P(Chaos, BrokenRule,
                         testing::Values(NamedRule{Rule::kWriteToMajority, "WriteToMajority"},
                                         NamedRule{Rule::kReadFromMajority, "ReadFromMajority"},
                                         NamedRule{Rule::kConfirmLives, "ConfirmLives"},
                                         NamedRule{Rule::kDenyOnlyWhenMerged, "DenyOnlyWhenMerged"},
                                         NamedRule{Rule::kRewindCursors, "RewindCursors", Faults::kOfMemory},
                                         NamedRule{Rule::kVerifyChecksums, "VerifyChecksums"},
                                         NamedRule{Rule::kWriteBack, "WriteBack"},
                                         NamedRule{Rule::kRefuseOnlyUnwritten, "RefuseOnlyUnwritten"},
                                         NamedRule{Rule::kCheckBallots, "CheckBallots"},
                                         NamedRule{Rule::kAdmitWhenCertain, "AdmitWhenCertain"},
                                         NamedRule{Rule::kAdmitFromMajority, "AdmitFromMajority"},
                                         NamedRule{Rule::kShowWhenCertain, "ShowWhenCertain",
                                                   Faults::kOfMemory}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace lazuli::store
