#include "base/switch.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/error.h"

namespace lazuli {
namespace {

class Switches : public testing::Test {
 protected:
  static void say(const char* words) { setenv("LAZULI_SWITCHES", words, 1); }
  void TearDown() override { unsetenv("LAZULI_SWITCHES"); }
};

TEST_F(Switches, FollowTheEnvironmentOrElseTheirDefaults) {
  say("-first,+second");
  const Switch first("first", true), second("second", false), third("third", true);
  EXPECT_FALSE(first);
  EXPECT_TRUE(second);
  EXPECT_TRUE(third);
  EXPECT_NO_THROW(Switch::check_environment());
}

TEST_F(Switches, RefuseAMisspeltNameOrAMissingSign) {
  const Switch first("first", true);
  for (const char* words : {"-frist", "first", "xfirst"}) {
    say(words);
    EXPECT_THROW(Switch::check_environment(), Error) << words;
  }
}

TEST_F(Switches, GoBackAfterAScope) {
  Switch first("first", true);
  {
    const ScopedSwitch off(first, false);
    EXPECT_FALSE(first);
  }
  EXPECT_TRUE(first);
}

}  // namespace
}  // namespace lazuli
