#include "graph/hints/copies/costs.h"

#include <gtest/gtest.h>

#include "base/processor_time.h"
#include "graph/hints/entries/entry_values.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

enum : CodeNumber { kValue, kLeft, kRight, kCodes };

Samples quick(absl::btree_set<CodeNumber> leaves = {}) { return {.runs = 8, .leaves = std::move(leaves)}; }

class Trie : public testing::Test {
 protected:
  Trie() {
    costs_.set_round_trip(100us);
    Samples node = quick({kValue, kLeft, kRight});
    node.siblings = {{kValue, kLeft}, {kLeft, kRight}};
    costs_.add(kLeft, node);
    costs_.add(kRight, node);
  }

  Costs costs_{kCodes};
};

// It takes some milliseconds.
TEST(LargeFamily, IsSearchedOnceForAllItsCodes) {
  constexpr CodeNumber kTails = 400;
  Costs costs(size_t{2} * kTails);
  for (CodeNumber tail = 0; tail < kTails; ++tail) {
    Samples samples = quick();
    for (CodeNumber next = tail % 8; next < kTails + 8; next += 7) {
      samples.leaves.insert({next % kTails, kTails + next % kTails});
      samples.siblings.emplace(kTails + next % kTails, next % kTails);
    }
    costs.add(tail, samples);
    costs.add(kTails + tail, quick());
  }
  const Duration start = thread_processor_time();
  for (CodeNumber tail = 0; tail < kTails; ++tail) {
    ASSERT_EQ(costs.verdict(tail).growth, Costs::Growth::Stream);
    ASSERT_TRUE(costs.verdict(tail).is_cheap);
    ASSERT_LT(thread_processor_time() - start, 2s);
  }
}

TEST_F(Trie, IsCopiedOnlyOnceItsValuesAreKnownToBeCheap) {
  EXPECT_EQ(costs_.verdict(kLeft).growth, Costs::Growth::Tree);
  costs_.add(kValue, {.runs = 7});
  EXPECT_FALSE(costs_.verdict(kLeft).is_copyable());
  costs_.add(kValue, {.runs = 1, .over = {1, 1, 1, 1, 1, 1}});
  EXPECT_TRUE(costs_.verdict(kLeft).is_copyable());
}

TEST_F(Trie, IsNotCopiedIfItsValuesTurnExpensive) {
  costs_.add(kValue, quick());
  costs_.add(kValue, {.runs = 4, .over = {4, 4, 4}});
  EXPECT_FALSE(costs_.verdict(kLeft).is_copyable());
  EXPECT_TRUE(costs_.verdict(kLeft).is_family_judged);
}

TEST_F(Trie, IsJudgedAnewWhenTheLinkIsKnown) {
  costs_.add(kValue, {.runs = 16, .over = {16, 16, 16}});
  EXPECT_FALSE(costs_.verdict(kLeft).is_copyable());
  costs_.set_round_trip(2ms);
  EXPECT_TRUE(costs_.verdict(kLeft).is_copyable());
}

TEST_F(Trie, IsNotHeldUpByWhatItsReadersHardlyNeed) {
  costs_.add(kValue, {.runs = 1});
  EXPECT_FALSE(costs_.verdict(kLeft).grows_cheap_tree);
  costs_.add(kLeft, {.runs = 200});
  EXPECT_TRUE(costs_.verdict(kLeft).grows_cheap_tree);
  costs_.add(kValue, {.runs = 1, .over = {1, 1}});
  EXPECT_FALSE(costs_.verdict(kLeft).grows_cheap_tree);
}

TEST_F(Trie, IsNotCopiedIfItsValuesAreSparks) {
  costs_.add(kValue, quick());
  costs_.note_spark(kValue);
  EXPECT_FALSE(costs_.verdict(kLeft).is_copyable());
}

TEST_F(Trie, ACopyOfOneNodeMayRepeatItsWholeFamily) {
  EXPECT_FALSE(costs_.is_repeated(kValue));
  costs_.vouch(kLeft);
  EXPECT_TRUE(costs_.is_repeated(kValue));
}

TEST(Costs, AStreamIsNotCopiedThoughItsStepsAlternate) {
  Costs costs(kCodes);
  Samples step = quick({kValue, kLeft, kRight});
  step.siblings = {{kValue, kLeft}, {kValue, kRight}};
  for (const CodeNumber code : {kLeft, kRight}) costs.add(code, step);
  costs.add(kValue, quick());
  EXPECT_EQ(costs.verdict(kLeft).growth, Costs::Growth::Stream);
  EXPECT_FALSE(costs.verdict(kLeft).is_copyable());
  EXPECT_TRUE(costs.verdict(kValue).is_copyable());
}

TEST(Costs, AThunkMayCostMoreIfItsValuesArePassedOn) {
  Costs costs(kCodes);
  costs.add(kLeft, {.runs = 8, .over = {8}, .results = 8, .told_results = 8});
  costs.add(kRight, {.runs = 8, .over = {8}, .results = 8});
  EXPECT_TRUE(costs.verdict(kLeft).is_copyable());
  EXPECT_FALSE(costs.verdict(kRight).is_copyable());
}

TEST(SmallValues, CrossWholeOrNotAtAll) {
  Heaps heaps(1);
  Heaps::Node& node = heaps[0];
  ByteWriter out;
  EXPECT_FALSE(write_small_value(out, node.list(10), 49));
  EXPECT_FALSE(write_small_value(out, node.pair({}, node.spark({})), 50));
  ASSERT_TRUE(write_small_value(out, node.list(10), 50));
  ByteReader in(out.view());
  EXPECT_EQ(read_list(node, read_small_value(in, node.machine.heap())), 10);
  EXPECT_TRUE(in.done());

  for (size_t size = 0; size < out.size(); ++size) {
    ByteReader part(out.view().substr(0, size));
    EXPECT_THROW(read_small_value(part, node.machine.heap()), Error);
  }
}

}  // namespace
}  // namespace lazuli::graph
