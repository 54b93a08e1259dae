#include "node/free_memory.h"

#include <gtest/gtest.h>

namespace lazuli::node {
namespace {

TEST(FreeMemory, WhatTheNodeTakesItselfIsNoShortage) {
  FreeMemory memory;
  memory.note(1000, 0, {});
  memory.note(10, 900, Time{1s});
  EXPECT_EQ(memory.bytes(), 10);
  EXPECT_FALSE(memory.is_short());
}

TEST(FreeMemory, WhatOthersTakeIsAShortageUntilItHasLasted) {
  FreeMemory memory;
  memory.note(1000, 0, {});
  const Time start{24h};
  memory.note(100, 100, start);
  EXPECT_TRUE(memory.is_short());
  memory.note(100, 100, start + FreeMemory::kLongestShortage - 1s);
  EXPECT_TRUE(memory.is_short());
  memory.note(100, 100, start + FreeMemory::kLongestShortage);
  EXPECT_FALSE(memory.is_short());
}

}  // namespace
}  // namespace lazuli::node
