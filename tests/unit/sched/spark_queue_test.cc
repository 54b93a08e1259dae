#include "sched/local/sparks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "code/abi.h"

namespace lazuli::sched {
namespace {

using testing::ElementsAre;

class SparkQueueTest : public testing::Test {
 protected:
  // A thunk that carries a label, and is never entered.
  Value spark(uint64_t label, uint64_t stack_words, bool is_reachable = true, const Rank& parent = {}) {
    const Value thunk = heap_.allocate(Header::make(Kind::Thunk, 0, 0, 1));
    thunk.raw(0) = label;
    queue_.add(parent.child(stack_words, serial_++), thunk, {});
    if (is_reachable) handles_.emplace_back(heap_, thunk);
    return thunk;
  }

  static void evaluate(Value thunk) {
    *thunk.object() = abi::kIndirection.bits;
    thunk.pointer(0) = Value::small_word(0);
  }

  template <typename Next>
  std::vector<uint64_t> drain(const Next& next) {
    std::vector<SparkQueue::Spark> taken;
    while (const SparkQueue::Group* group = next()) queue_.take(*group, 1, taken);
    std::vector<uint64_t> labels;
    for (const SparkQueue::Spark& spark : taken) labels.push_back(spark.thunk.raw(0));
    EXPECT_EQ(queue_.size(), 0);
    return labels;
  }
  std::vector<uint64_t> earliest_first() {
    return drain([&] { return queue_.earliest(); });
  }
  std::vector<uint64_t> shallowest_first() {
    return drain([&] { return queue_.shallowest([](const auto& /*group*/) { return true; }); });
  }

  heap::Heap heap_{{.limit_bytes = 64 << 20}};
  Sparks queue_{heap_, 1};
  std::vector<heap::Handle> handles_;
  uint64_t serial_ = 0;
};

TEST_F(SparkQueueTest, NestedListsComeInSequentialOrder) {
  for (const uint64_t label : {20, 30}) spark(label, 4);
  for (const uint64_t label : {12, 13}) spark(label, 9);
  EXPECT_THAT(earliest_first(), ElementsAre(12, 13, 20, 30));
}

TEST_F(SparkQueueTest, ThievesSeeTheTopOfTheTreeFirst) {
  for (const uint64_t label : {12, 13}) spark(label, 9);
  for (const uint64_t label : {20, 30}) spark(label, 4);
  EXPECT_THAT(shallowest_first(), ElementsAre(20, 30, 12, 13));
}

TEST_F(SparkQueueTest, TheSparksOfAStartedSparkComeBeforeItsLaterSiblings) {
  for (const uint64_t label : {10, 20}) spark(label, 4);
  const Rank first = queue_.earliest()->rank();
  std::vector<SparkQueue::Spark> taken;
  queue_.take(*queue_.earliest(), 1, taken);
  spark(11, 2, true, first);
  EXPECT_THAT(earliest_first(), ElementsAre(11, 20));
}

TEST_F(SparkQueueTest, EnteredSparksAreSkipped) {
  evaluate(spark(1, 4));
  spark(2, 4);
  evaluate(spark(3, 4));
  spark(4, 4);
  EXPECT_THAT(earliest_first(), ElementsAre(2, 4));
  EXPECT_EQ(queue_.wasted(), 0);
}

TEST_F(SparkQueueTest, GarbageSparksGoInEitherKindOfCollection) {
  spark(1, 4, false);
  spark(2, 4);
  spark(3, 4);
  for (int i = 0; i < 3; ++i) heap_.collect();
  EXPECT_EQ(queue_.size(), 2);
  spark(4, 4);
  handles_.erase(handles_.begin());
  heap_.collect(true);
  EXPECT_EQ(queue_.wasted(), 2);
  EXPECT_THAT(earliest_first(), ElementsAre(3, 4));
}

TEST_F(SparkQueueTest, AMillionSparksSurviveCollectionsInOrder) {
  constexpr uint64_t kCount = 1'000'000;
  for (uint64_t label = 0; label < kCount; ++label) {
    spark(label, 4);
    if (heap_.needs_collection()) heap_.collect();
  }
  const std::vector<uint64_t> labels = earliest_first();
  EXPECT_EQ(labels.size(), kCount);
  EXPECT_TRUE(std::ranges::is_sorted(labels));
}

}  // namespace
}  // namespace lazuli::sched
