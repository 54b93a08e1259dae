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

// Each value is over a quarter of the limit, and only the other node's hold keeps it.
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

// Nodes 1 and 2 have copies of a cell. Only a garbage ring keeps that of node 1, which alone still holds the
// thunk in it. A packet that names the cell makes that copy live again.
class Revival : public Census {
 protected:
  void make_garbage() {
    const heap::Handle thunk = heaps_[0].keep(heaps_[0].spark({}));
    ASSERT_TRUE(heaps_[0].machine.try_claim(thunk.get()));
    const heap::Handle cell = heaps_[0].keep(heaps_[0].pair(thunk.get(), {}));
    const Heaps::Shared dead = heaps_.share(0, 1, cell.get());
    heaps_[1].force(dead.value.get());
    live_ = heaps_[2].keep(heaps_[2].force(heaps_.share(0, 2, cell.get()).value.get()));
    heaps_[0].machine.resolve(thunk.get(), Value::small_word(7));
    heaps_[2].force(live_.get().pointer(0));
    const heap::Handle first = make_link(0);
    const heap::Handle second = make_link(1);
    for (Value rest = second.get().pointer(0); !rest.is_immediate(); rest = rest.pointer(1))
      rest.pointer(0) = dead.value.get();
    join(0, first, 1, second);
    join(1, second, 0, first);
  }
  void begin_census(int hops) {
    make_garbage();
    settle_garbage();
    heaps_[0].graph.begin_census();
    for (; hops > 0; --hops) heaps_.hop();
  }
  // Returns how many hops that took.
  int end_census() {
    int hops = 0;
    for (; heaps_[0].graph.is_in_census() || heaps_[1].graph.is_in_census(); ++hops) heaps_.hop();
    return hops;
  }
  int hops_of_census() {
    begin_census(0);
    return end_census();
  }
  bool is_cell_whole() {
    const Heaps::Shared revived = heaps_.share(2, 1, live_.get());
    end_census();
    heaps_.settle();
    return heaps_[1].force(heaps_[1].force(revived.value.get()).pointer(0)) == Value::small_word(7);
  }

  static constexpr int kLastWaveHops = 4;  // From node 1's collection to its end.
  heap::Handle live_;
};

// Seed 41052797.
TEST_F(Revival, ACopyThatIsNamedBeforeTheLastWaveKeepsItsHolds) {
  const int last_wave = hops_of_census() - kLastWaveHops;
  ASSERT_GT(last_wave, 2 * kLastWaveHops);
  for (int hops = 0; hops < last_wave; ++hops) {
    begin_census(hops);
    EXPECT_TRUE(is_cell_whole()) << hops;
  }
}

TEST_F(Revival, SoDoesOneThatIsNamedDuringIt) {
  const int all = hops_of_census();
  for (int hops = all - kLastWaveHops; hops <= all; ++hops) {
    const uint64_t dropped = holds_dropped();
    begin_census(hops);
    EXPECT_TRUE(is_cell_whole()) << hops;
    EXPECT_GT(holds_dropped(), dropped) << hops;
  }
}

// Seed 41020257.
TEST_F(Revival, ADepositDoesNotKeepACopyThatLosesItsHolds) {
  const net::Peer keeper = Heaps::peer(0);
  heaps_[0].graph.accept_deposits(size_t{1} << 29);
  for (int hops = hops_of_census(); hops >= 0; --hops) {
    begin_census(hops);
    const bool must_wait = heaps_[1].graph.is_in_census();
    EXPECT_NE(heaps_[1].graph.bale([] { return machine::BalingPlan{4096, kListBytes / 2}; }), must_wait);
    heaps_[1].graph.deposit({&keeper, 1});
    end_census();
    EXPECT_TRUE(is_cell_whole()) << hops;
    EXPECT_FALSE(heaps_[1].graph.is_depositing());
  }
  EXPECT_GT(heaps_[1].graph.counters().deposited_bytes, kListBytes);
}

}  // namespace
}  // namespace lazuli::graph
