#include "policy/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

using Nodes = std::vector<size_t>;
using testing::ElementsAre;

// So many sparks for each node.
Nodes homes_of(const Nodes& counts) {
  Nodes homes;
  for (size_t node = 0; node < counts.size(); ++node) homes.insert(homes.end(), counts[node], node);
  return homes;
}

Nodes counts_of(const Nodes& places, size_t nodes) {
  Nodes counts(nodes);
  for (const size_t place : places) ++counts.at(place);
  return counts;
}

TEST(BestHome, IsTheNodeWithMostOfTheInput) {
  EXPECT_EQ(best_home(Nodes{10, 30, 20}, 25), 1);
  EXPECT_EQ(best_home(Nodes{10, 30, 20}, 30), std::nullopt);
  EXPECT_EQ(best_home(Nodes{20, 30, 20, 25}, 0), std::nullopt);
}

TEST(EvenOut, ShardsStayWhereARoundIsNearlyAsShortAsItCanBe) {
  const Nodes homes = homes_of({9, 8, 7, 8});
  EXPECT_EQ(even_out(homes, Nodes{1, 1, 1, 1}), homes);
}

TEST(EvenOut, OneShardMovesIfItWouldCostAWholeTurn) {
  EXPECT_THAT(counts_of(even_out(homes_of({5, 4, 3}), Nodes{4, 4, 4}), 3), ElementsAre(4, 4, 4));
}

TEST(EvenOut, OnlyTheSurplusMovesAndThenNoMore) {
  const Nodes homes = homes_of({20, 8, 4, 0});
  const Nodes widths{1, 1, 1, 1};
  const Nodes places = even_out(homes, widths);
  EXPECT_THAT(counts_of(places, 4), ElementsAre(8, 8, 8, 8));
  size_t moved = 0;
  for (size_t i = 0; i < homes.size(); ++i) moved += homes[i] != places[i] ? 1 : 0;
  EXPECT_EQ(moved, 12);
  EXPECT_EQ(even_out(places, widths), places);
}

TEST(EvenOut, ANodeWithMoreThreadsGetsMore) {
  EXPECT_THAT(counts_of(even_out(homes_of({20, 0}), Nodes{2, 8}), 2), ElementsAre(4, 16));
}

TEST(EvenOut, ShardsThatAllRunAtOnceAreNotScattered) {
  const Nodes homes = homes_of({4, 0, 0});
  EXPECT_EQ(even_out(homes, Nodes{4, 4, 4}), homes);
}

TEST(Whims, APolicyThatIsOffMovesNothingAndARandomOneKeepsToTheNodes) {
  const Nodes homes = homes_of({64, 0});
  const Nodes widths{1, 1};
  {
    const ScopedTemper off(Temper::kOff, 1);
    EXPECT_EQ(even_out(homes, widths), homes);
  }
  const ScopedTemper random(Temper::kRandom, 1);
  const Nodes places = even_out(homes, widths);
  EXPECT_EQ(std::ranges::max(places), 1);
  EXPECT_NE(places, even_out(homes, widths));
}

}  // namespace
}  // namespace lazuli::policy
