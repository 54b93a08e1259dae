#include "sched/remote/rests.h"

#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

constexpr uint32_t kCode = 0x1000;
constexpr uint32_t kOther = 0x1040;
constexpr Time kStart = Time{} + 1s;

class RestsTest : public testing::Test {
 protected:
  RestsTest() {
    grains_.record({kCode}, 1ms);
    rests_.on_lent(kCode, 32);
    rests_.begin(kStart + 1s);
  }

  Grains grains_;
  Rests rests_{grains_};
};

TEST_F(RestsTest, OnlyWhatWasLentIsKeptAndOnlyUntilTheEnd) {
  EXPECT_TRUE(rests_.keeps(kCode, 32, kStart));
  EXPECT_FALSE(rests_.keeps(kOther, 32, kStart));
  EXPECT_FALSE(rests_.keeps(kCode, 32, kStart + 1s));
}

TEST_F(RestsTest, AListWithFarMoreWorkIsLent) {
  EXPECT_TRUE(rests_.keeps(kCode, 64, kStart));
  EXPECT_FALSE(rests_.keeps(kCode, 256, kStart));
  grains_.record({kCode}, 20ms, 8);
  EXPECT_FALSE(rests_.keeps(kCode, 32, kStart));
}

TEST_F(RestsTest, AnotherCodesRestDoesNotLengthenIt) {
  rests_.on_lent(kOther, 1);
  rests_.begin(kStart + 1h);
  EXPECT_FALSE(rests_.keeps(kCode, 32, kStart + 1s));
}

}  // namespace
}  // namespace lazuli::sched
