// Which of two runs' finds a job shows.
#include "store/finds.h"

#include <gtest/gtest.h>

namespace lazuli::store {
namespace {

Stats searching(uint64_t ended, int64_t cost, SearchSoFar::Driver driver = SearchSoFar::MAIN) {
  Stats stats;
  stats.set_searches_ended(ended);
  stats.mutable_search()->set_best_cost(cost);
  stats.mutable_search()->set_driver(driver);
  return stats;
}

int64_t shown_cost(const Stats& earlier, Stats stats) {
  keep_finds(finds_of(earlier), stats);
  return stats.search().best_cost();
}

TEST(Finds, ARecordStaysUntilAnotherRunHasCaughtUp) {
  EXPECT_EQ(shown_cost(searching(1, 50), {}), 50);
  EXPECT_EQ(shown_cost(searching(1, 50), searching(0, 10)), 50);
  EXPECT_EQ(shown_cost(searching(1, 50), searching(1, 60)), 50);
  EXPECT_EQ(shown_cost(searching(1, 50), searching(0, 10, SearchSoFar::ATTEMPT)), 50);
  EXPECT_EQ(shown_cost(searching(1, 50), searching(1, 40)), 40);
}

TEST(Finds, ARecordNeverHidesWhatMayBeALaterSearch) {
  EXPECT_EQ(shown_cost(searching(1, 50), searching(2, 60)), 60);
  EXPECT_EQ(shown_cost(searching(1, 50), searching(1, 60, SearchSoFar::DEMANDED)), 60);
  EXPECT_EQ(shown_cost(searching(1, 50, SearchSoFar::SPARK), searching(1, 60)), 60);
}

TEST(Finds, TheLaterFindIsShownEvenIfItHasNoText) {
  Stats second;
  second.set_finds(2);
  second.set_found("second");
  Stats stats;
  keep_finds(second, stats);
  EXPECT_EQ(stats.found(), "second");
  Stats third;
  third.set_finds(3);
  keep_finds(third, stats);
  keep_finds(second, stats);
  EXPECT_FALSE(stats.has_found());
}

}  // namespace
}  // namespace lazuli::store
