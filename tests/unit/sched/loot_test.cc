#include "sched/remote/loot.h"

#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

TEST(Loot, HasOnlyTheDescendantsOfAStolenSparkThatShareItsCode) {
  constexpr uint32_t kCode = 0x1000;
  const Rank stolen = Rank{}.child(8, 0);
  Loot loot;
  loot.add(kCode, stolen);
  EXPECT_TRUE(loot.has(kCode, stolen.child(4, 0).child(4, 1)));
  EXPECT_FALSE(loot.has(kCode, stolen));
  EXPECT_FALSE(loot.has(kCode, Rank{}.child(8, 1).child(4, 0)));
  EXPECT_FALSE(loot.has(kCode + 0x40, stolen.child(4, 0)));
}

}  // namespace
}  // namespace lazuli::sched
