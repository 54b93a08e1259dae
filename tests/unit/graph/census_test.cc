#include "heaps.h"

namespace lazuli::graph {
namespace {

constexpr int64_t kCells = 2000;
constexpr size_t kListBytes = kCells * 40;

class Census : public testing::Test {
 protected:
  // A list and an unevaluated neighbour. It is too large to go along with a loan.
  heap::Handle make_link(size_t node) {
    return heaps_[node].keep(heaps_[node].pair(heaps_[node].list(kCells), heaps_[node].spark(Value{})));
  }
  // Makes `link` on one node lead to `next` on another, through a placeholder.
  void join(size_t node, const heap::Handle& link, size_t next_node, const heap::Handle& next) {
    const Heaps::Shared shared = heaps_.share(next_node, node, next.get());
    heaps_[node].machine.resolve(follow(link.get().pointer(1)), shared.value.get());
  }
  // Returns the first link, which is on node 0. The others go round the nodes.
  heap::Handle make_ring(size_t length) {
    std::vector<heap::Handle> links;
    for (size_t i = 0; i < length; ++i) links.push_back(make_link(i % kNodes));
    for (size_t i = 0; i < length; ++i) join(i % kNodes, links[i], (i + 1) % kNodes, links[(i + 1) % length]);
    return std::move(links.front());
  }
  void settle_garbage() {
    for (int period = 0; period < 3; ++period) {
      heaps_.pass(2s);
      heaps_.collect_everywhere();
    }
  }
  void take_census(size_t starter) {
    heaps_[starter].graph.begin_census();
    heaps_.pass(1s);
  }
  size_t live_bytes() {
    heaps_.collect_everywhere();
    size_t bytes = 0;
    for (size_t i = 0; i < kNodes; ++i) bytes += heaps_[i].machine.heap().statistics().live_bytes;
    return bytes;
  }
  uint64_t holds_dropped() {
    uint64_t count = 0;
    for (size_t i = 0; i < kNodes; ++i) count += heaps_[i].graph.counters().holds_dropped;
    return count;
  }
  // Goes once round a ring from node 0.
  void expect_whole(const heap::Handle& first, size_t length) {
    heap::Handle link = heaps_[0].keep(first.get());
    for (size_t i = 0; i < length; ++i) {
      ASSERT_EQ(read_list(heaps_[0], link.get().pointer(0), 3), 3) << "link " << i;
      link.set(heaps_[0].force(link.get().pointer(1)));
      ASSERT_TRUE(link.get().is_evaluated()) << "link " << i;
    }
    EXPECT_EQ(link.get(), first.get());
  }

  static constexpr size_t kNodes = 3;
  Heaps heaps_{kNodes, 1};
};

TEST_F(Census, AGarbageRingStaysUntilOneIsTaken) {
  make_ring(6);
  settle_garbage();
  ASSERT_GT(live_bytes(), 5 * kListBytes);
  take_census(1);
  EXPECT_LT(live_bytes(), kListBytes / 2);
}

TEST_F(Census, ALongLiveRingIsSparedWhileAGarbageOneGoes) {
  const heap::Handle live = make_ring(90);
  make_ring(6);
  settle_garbage();
  const size_t before = live_bytes();
  take_census(2);
  EXPECT_LT(live_bytes(), before - 5 * kListBytes);
  expect_whole(live, 90);
}

TEST_F(Census, NothingIsDroppedWhenAllIsLive) {
  const heap::Handle live = make_ring(9);
  settle_garbage();
  for (size_t starter = 0; starter < kNodes; ++starter) take_census(starter);
  EXPECT_EQ(holds_dropped(), 0);
  expect_whole(live, 9);
}

// core-26. Each value is over a quarter of the limit, and only the other node's hold keeps it.
TEST_F(Census, OneThatFoundNothingIsFollowedByARest) {
  Heaps::Node& home = heaps_[0];
  std::vector<Heaps::Shared> held;
  const auto grow = [&] {
    const Value bytes = home.machine.heap().allocate(Header::make(Kind::Bytes, uint32_t{260} << 20));
    held.push_back(heaps_.share(0, 1, home.pair(home.pair(bytes, Value::nullary(0)), Value::nullary(0))));
    heaps_.collect_everywhere();
  };
  grow();
  ASSERT_EQ(home.graph.counters().censuses, 1);
  grow();
  EXPECT_EQ(home.graph.counters().censuses, 1);
  heaps_.pass(5s);
  EXPECT_EQ(home.graph.counters().censuses, 2);
}

TEST_F(Census, OfRivalsOneIsCarriedThrough) {
  make_ring(6);
  settle_garbage();
  for (size_t starter = 0; starter < kNodes; ++starter) heaps_[starter].graph.begin_census();
  heaps_.pass(1s);
  EXPECT_LT(live_bytes(), kListBytes / 2);
}

TEST_F(Census, ADeathEndsItAndTheNextWorks) {
  const heap::Handle shared = make_link(2);
  const Heaps::Shared view = heaps_.share(2, 0, shared.get());
  {
    const heap::Handle first = make_link(0);
    const heap::Handle second = make_link(1);
    join(0, first, 1, second);
    join(1, second, 0, first);
  }
  settle_garbage();
  heaps_[2].is_dead = true;
  take_census(0);
  heaps_.kill(2);
  EXPECT_EQ(holds_dropped(), 0);
  take_census(0);
  heaps_.collect_everywhere();
  EXPECT_LT(heaps_[1].machine.heap().statistics().live_bytes, kListBytes / 2);
}

}  // namespace
}  // namespace lazuli::graph
