#include "policy/forecast.h"

#include <gtest/gtest.h>

namespace lazuli::policy {
namespace {

struct Batch {
  std::optional<Duration> finish(uint64_t sparks, Duration each) {
    for (; sparks > 0; --sparks) forecast.note(made, ++done, now += each);
    return forecast.time_left(now);
  }

  Forecast forecast;
  uint64_t made = 1000;
  uint64_t done = 0;
  Time now;
};

TEST(Forecasts, ComeOnceTheRateHasBeenSteady) {
  Batch batch;
  EXPECT_FALSE(batch.finish(100, 1s));
  EXPECT_NEAR(seconds(batch.finish(300, 1s).value_or(0s)), 600, 30);
  EXPECT_FALSE(batch.finish(600, 1s));
}

TEST(Forecasts, AreWithdrawnWhenSparksSlowDownOrStall) {
  Batch slowing;
  EXPECT_TRUE(slowing.finish(300, 1s));
  EXPECT_FALSE(slowing.finish(100, 5s));
  Batch stalling;
  EXPECT_TRUE(stalling.finish(980, 1s));
  EXPECT_FALSE(stalling.forecast.time_left(stalling.now + 30s));
}

TEST(Forecasts, BeginAgainWhenMoreSparksAreMade) {
  Batch batch;
  EXPECT_TRUE(batch.finish(500, 1s));
  batch.made = 1100;
  EXPECT_FALSE(batch.finish(50, 1s));
}

}  // namespace
}  // namespace lazuli::policy
