#include "sched/remote/shares.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

using testing::ElementsAre;

net::Peer peer(uint16_t number) { return {net::Address::loopback(1000 + number), number}; }

Shares shares_of(uint16_t self, const std::vector<net::Peer>& nodes = {peer(1), peer(2), peer(3)}) {
  Shares shares;
  shares.set_nodes(nodes, peer(self), 4);
  return shares;
}

// The number of each spark's node.
std::vector<int> cut(Shares& shares, uint16_t self, size_t length) {
  std::vector<int> numbers;
  for (const Shares::Node& node : shares.cut(length)) {
    EXPECT_NE(node, peer(self));
    numbers.push_back(node.value_or(peer(self)).address.port - 1000);
  }
  return numbers;
}

TEST(Shares, EveryMakerCutsTheSameRangesInEveryRound) {
  Shares first = shares_of(1);
  Shares third = shares_of(3, {peer(3), peer(1), peer(2)});
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(cut(first, 1, 7), ElementsAre(1, 1, 2, 2, 3, 3, 3));
    EXPECT_THAT(cut(third, 3, 7), ElementsAre(1, 1, 2, 2, 3, 3, 3));
  }
}

TEST(Shares, ANodeWithMoreThreadsGetsMore) {
  Shares shares = shares_of(1);
  shares.set_width(peer(2), 12);
  EXPECT_THAT(cut(shares, 1, 5), ElementsAre(1, 2, 2, 2, 3));
}

TEST(Shares, ANodeThatHasDeclinedGetsNoneUntilItAsksForWork) {
  Shares shares = shares_of(1);
  shares.set_width(peer(2), 0);
  shares.set_nodes({peer(1), peer(2), peer(3)}, peer(1), 4);
  EXPECT_THAT(cut(shares, 1, 4), ElementsAre(1, 1, 3, 3));
  shares.set_width(peer(2), 4);
  EXPECT_THAT(cut(shares, 1, 3), ElementsAre(1, 2, 3));
}

TEST(Shares, ANodeThatTakesNoWorkGetsNoneThoughItAsks) {
  Shares shares = shares_of(1);
  shares.set_nodes({peer(1), peer(3)}, peer(1), 4);
  shares.set_width(peer(2), 4);
  EXPECT_THAT(cut(shares, 1, 2), ElementsAre(1, 3));
}

}  // namespace
}  // namespace lazuli::sched
