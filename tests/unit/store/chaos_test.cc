// LAZULI_STORE_SEEDS and LAZULI_STORE_FIRST_SEED choose a longer run.
#include "unit/store/chaos.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

namespace lazuli::store {
namespace {

uint64_t setting(const char* name, uint64_t otherwise) {
  const char* value = std::getenv(name);
  return value == nullptr ? otherwise : std::stoull(value);
}

TEST(Chaos, ThePromisesHold) {
  const uint64_t first = setting("LAZULI_STORE_FIRST_SEED", 1);
  const uint64_t seeds = setting("LAZULI_STORE_SEEDS", 100);
  ChaosReport total;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    const ChaosReport report = run_chaos(seed);
    EXPECT_EQ(report.violation, "") << "seed " << seed;
    total.acknowledged += report.acknowledged;
    total.refused += report.refused;
    total.unknown += report.unknown;
    total.faults += report.faults;
    total.disks_lost += report.disks_lost;
  }
  fmt::print("{} seeds: {} acknowledged, {} refused, {} unknown; {} faults and repairs, {} disks lost\n",
             seeds, total.acknowledged, total.refused, total.unknown, total.faults, total.disks_lost);
  EXPECT_GT(total.acknowledged, seeds);
}

// A broken rule that only these faults show is guarded only if they also run with no rule broken.
TEST(Chaos, ThePromisesHoldWhileReplicasForget) {
  const uint64_t first = setting("LAZULI_STORE_FIRST_SEED", 1);
  for (uint64_t seed = first; seed < first + setting("LAZULI_STORE_SEEDS", 12); ++seed)
    EXPECT_EQ(run_chaos(seed, Rule::kNone, Faults::kOfMemory).violation, "") << "seed " << seed;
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
