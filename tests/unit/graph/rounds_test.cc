// What a round of many sparks costs: their inputs, their results, and what is kept of both.
#include "unit/graph/trees.h"

namespace lazuli::graph {
namespace {

using namespace trees;  // NOLINT(google-build-using-namespace)

constexpr int kResultDepth = 16;

TEST(RegionsOfRounds, TheInputsOfManySparksAreNotCopiedIntoTheirLoan) {
  constexpr int kSparks = 16;
  constexpr int kInputDepth = 11;
  RegionHeaps heaps(2);
  std::vector<Value> sparks;
  for (int spark = 0; spark < kSparks; ++spark) sparks.push_back(heaps[0].spark(tree(heaps[0], kInputDepth)));
  const std::string loan = heaps[0].graph.lend(sparks, Heaps::peer(1));
  EXPECT_LT(loan.size(), kSparks * 200);
  std::vector<heap::Handle> borrowed;
  for (const Value spark : heaps[1].graph.borrow(Heaps::peer(0), loan))
    borrowed.push_back(heaps[1].keep(spark));
  for (const heap::Handle& spark : borrowed)
    EXPECT_EQ(sum(heaps[1], spark.get().pointer(0)), 1 << kInputDepth);
  EXPECT_LT(counters(heaps[1]).fetch_round_trips, kSparks / 2);
}

TEST(RegionsOfRounds, ABorrowerKeepsTheSharedInputAndNotThoseOfEarlierRounds) {
  constexpr int kRounds = 40;
  constexpr size_t kInputBytes = 24 << kResultDepth;
  RegionHeaps heaps(2);
  const heap::Handle table = heaps[0].keep(tree(heaps[0], kResultDepth));
  uint64_t first_round_bytes = 0;
  for (int round = 0; round < kRounds; ++round) {
    const Value input = heaps[0].pair(table.get(), tree(heaps[0], kResultDepth));
    const heap::Handle loan = heaps[0].keep(heaps[0].spark(input));
    const heap::Handle borrowed = heaps.lend(0, 1, loan.get());
    ASSERT_EQ(sum(heaps[1], borrowed.get().pointer(0)), 2 << kResultDepth);
    if (round == 0) first_round_bytes = counters(heaps[0]).bytes_sent;
    heaps[1].machine.resolve(borrowed.get(), Value::small_word(0));
    heaps[1].machine.heap().collect(true);
  }
  EXPECT_LT(heaps[1].machine.heap().statistics().live_bytes, 10 * kInputBytes);
  EXPECT_LT(counters(heaps[0]).bytes_sent, kRounds * first_round_bytes * 3 / 4);
}

// Node 0 has been reading the results of node 1, so it is sent the next ones before it needs them.
TEST(RegionsOfRounds, ThoseThatCameEarlyAreReadRightAfterACollectionOrAShedding) {
  RegionHeaps heaps(2);
  for (int round = 0; round < 4; ++round) {
    std::vector<heap::Handle> results;
    for (int spark = 0; spark < 8; ++spark) results.push_back(result(heaps, 1, tree(heaps[1], kResultDepth)));
    if (round == 2) heaps[0].machine.heap().collect(true);
    if (round == 3) heaps[0].graph.shed(/*is_overfull=*/true);
    for (const heap::Handle& one : results) EXPECT_EQ(sum(heaps[0], one.get()), 1 << kResultDepth);
  }
}

}  // namespace
}  // namespace lazuli::graph
