#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

class Placement : public testing::Test {
 protected:
  // Node 0's view of a spark that made a list on another node.
  heap::Handle result_at(size_t node, int64_t length) {
    heap::Handle result = heaps_[0].keep(heaps_[0].spark({}));
    heaps_[node].machine.resolve(heaps_.lend(0, node, result.get()).get(), heaps_[node].list(length));
    heaps_.settle();
    return result;
  }
  std::optional<net::Peer> place_of(Value input, Value sibling = {}) {
    return heaps_[0].graph.place_for(heaps_[0].spark(input), sibling);
  }

  PacketHeaps heaps_{4};
};

TEST_F(Placement, ASparkFindsItsInputThroughAPair) {
  const heap::Handle shard = result_at(2, 10'000);
  EXPECT_EQ(place_of(heaps_[0].pair(heaps_[0].list(3), shard.get())), Heaps::peer(2));
}

TEST_F(Placement, ASparkGoesToTheLargerOfTwoInputs) {
  const heap::Handle small = result_at(1, 300);
  const heap::Handle large = result_at(2, 10'000);
  const heap::Handle other_small = result_at(3, 300);
  EXPECT_EQ(place_of(heaps_[0].pair(small.get(), heaps_[0].pair(large.get(), other_small.get()))),
            Heaps::peer(2));
}

TEST_F(Placement, ASparkWithMoreHereStays) {
  const heap::Handle absent = result_at(1, 300);
  EXPECT_EQ(place_of(heaps_[0].pair(absent.get(), heaps_[0].list(1000))), std::nullopt);
}

TEST_F(Placement, AnInputThatASiblingHasTooDrawsNothing) {
  const heap::Handle table = result_at(1, 10'000);
  EXPECT_EQ(place_of(table.get(), heaps_[0].spark(table.get())), std::nullopt);
}

TEST_F(Placement, ASparkThatWasSentForItsDataGoesOnAndAStolenOneDoesNot) {
  const heap::Handle shard = result_at(2, 10'000);
  const heap::Handle borrowed = heaps_.lend(0, 1, heaps_[0].spark(shard.get()));
  const net::Peer sender = Heaps::peer(0);
  EXPECT_EQ(heaps_[1].graph.place_for(borrowed.get()), std::nullopt);
  EXPECT_EQ(heaps_[1].graph.place_for(borrowed.get(), {}, &sender), Heaps::peer(2));
}

TEST_F(Placement, NoSparkGoesStraightBack) {
  const heap::Handle borrowed = heaps_.lend(0, 1, heaps_[0].spark(heaps_[0].list(100'000)));
  const net::Peer sender = Heaps::peer(0);
  EXPECT_EQ(heaps_[1].graph.place_for(borrowed.get(), {}, &sender), std::nullopt);
}

}  // namespace
}  // namespace lazuli::graph
