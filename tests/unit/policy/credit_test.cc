#include "policy/credit.h"

#include <gtest/gtest.h>

namespace lazuli::policy {
namespace {

constexpr Reading kLink{.round_trip = 1ms, .link_bytes_per_second = 100e6, .most_bytes = 1 << 30};

TEST(Credit, AWaitEarnsTwiceWhatCouldHaveMovedMeanwhile) {
  Reading reading = kLink;
  reading.waits = 1;
  EXPECT_NEAR(credit_bytes(reading), 200'000, 2);
  reading.waited = 5ms;
  EXPECT_NEAR(credit_bytes(reading), 1'000'000, 2);
}

TEST(Credit, AWaitForANodeThatStandsStillEarnsLittle) {
  Reading reading = kLink;
  reading.waited = 10s;
  EXPECT_LT(credit_bytes(reading), 5'000'000);
}

TEST(Credit, WhatIsDecodedPaysOffADebtTwiceOver) {
  Reading reading = kLink;
  reading.credit_bytes = -1000;
  EXPECT_EQ(credit_bytes(reading), -1000);
  reading.decoded_bytes = 1000;
  EXPECT_EQ(credit_bytes(reading), 1000);
}

TEST(Credit, ItStaysWithinWhatTheNodeCanSpare) {
  Reading reading = kLink;
  reading.decoded_bytes = uint64_t{1} << 40;
  EXPECT_EQ(credit_bytes(reading), kLink.most_bytes);
}

}  // namespace
}  // namespace lazuli::policy
