// Figures of speed, which any change of timing moves. `bench/targets.py` reports each against its
// target. A test fails only if a figure is twice as bad as that.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string_view>

#include "base/time.h"

namespace lazuli::simulation {

// How many times as fast.
inline double gain(Duration before, Duration after) { return seconds(before) / seconds(after); }

inline constexpr double kTargetMargin = 2;

// The report reads these lines.
inline void report_target(std::string_view what, double figure, char relation, double target) {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  fmt::print("target\t{}.{}\t{}\t{}\t{}\t{}\n", test.test_suite_name(), test.name(), what, figure, relation,
             target);
}

inline void aim_below(std::string_view what, double figure, double target) {
  report_target(what, figure, '<', target);
  EXPECT_LT(figure, target * kTargetMargin) << what;
}

inline void aim_above(std::string_view what, double figure, double target) {
  report_target(what, figure, '>', target);
  EXPECT_GT(figure, target / kTargetMargin) << what;
}

// For a target that is known to be missed by far. It is only reported.
inline void hope_below(std::string_view what, double figure, double target) {
  report_target(what, figure, '<', target);
}

}  // namespace lazuli::simulation
