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

TEST_F(Switches, AHintFollowsItsReasonsUnlessItIsOffOrForced) {
  say("-first,+second");
  const Hint first("first"), second("second"), third("third");
  EXPECT_FALSE(first || first.applies(true));
  EXPECT_TRUE(second && second.is_forced() && second.applies(false));
  EXPECT_TRUE(third && third.applies(true));
  EXPECT_FALSE(third.is_forced() || third.applies(false));
}

TEST_F(Switches, OnlyHintsAreListedAsSuch) {
  Switch first("first", true);
  Hint second("second");
  EXPECT_EQ(Hint::all(), std::vector<Switch*>{&second});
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
