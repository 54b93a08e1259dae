#include "heap/stock.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace lazuli::heap {
namespace {

constexpr size_t kLimitBytes = size_t{1} << 30;

bool is_resident(Words page) {
  unsigned char flags = 0;
  return mincore(page.data(), 1, &flags) == 0 && flags % 2 == 1;
}

size_t touch_all(Stock& stock) {
  size_t pages = 0;
  while (stock.touch()) ++pages;
  return pages;
}

TEST(Stock, APageIsResidentOnceItHasBeenTouched) {
  Stock stock(4, kLimitBytes);
  const Stock::Page first = stock.take(5 * kHugePageWords);
  EXPECT_TRUE(stock.is_low());
  EXPECT_EQ(touch_all(stock), 4);
  EXPECT_FALSE(stock.is_low());
  const Stock::Page second = stock.take(0);
  EXPECT_FALSE(first.is_touched || is_resident(first.words));
  EXPECT_TRUE(second.is_touched && is_resident(second.words));
  for (const Words page : {first.words, second.words}) Arena::instance().give_back(page);
}

TEST(Stock, ItIsASmallPartOfTheLimitAndEmptyForOneThread) {
  for (const size_t threads : {1, 32}) {
    Stock stock(threads, kLimitBytes);
    Arena::instance().give_back(stock.take(SIZE_MAX).words);
    EXPECT_EQ(touch_all(stock), threads == 1 ? 0 : kLimitBytes / 32 / kHugePageBytes - 1);
  }
}

}  // namespace
}  // namespace lazuli::heap
