#include "policy/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "policy/whim.h"

namespace lazuli::policy {
namespace {

using Nodes = std::vector<size_t>;
using testing::ElementsAre;

TEST(BestHome, IsTheNodeWithMostOfTheInput) {
  EXPECT_EQ(best_home(Nodes{10, 30, 20}, 25), 1);
  EXPECT_EQ(best_home(Nodes{10, 30, 20}, 30), std::nullopt);
  EXPECT_EQ(best_home(Nodes{20, 30, 20, 25}, 0), std::nullopt);
}

TEST(Whims, APolicyThatIsOffMovesNothingAndARandomOneKeepsToTheNodes) {
  const Nodes bytes{10, 30};
  {
    const ScopedTemper off(Temper::kOff, 1);
    EXPECT_EQ(best_home(bytes, 0), std::nullopt);
  }
  const ScopedTemper random(Temper::kRandom, 1);
  std::set<std::optional<size_t>> homes;
  for (int choice = 0; choice < 100; ++choice) homes.insert(best_home(bytes, 0));
  EXPECT_THAT(homes, ElementsAre(std::nullopt, 0, 1));
}

}  // namespace
}  // namespace lazuli::policy
