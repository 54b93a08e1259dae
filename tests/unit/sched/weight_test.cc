#include "sched/local/weight.h"

#include <gtest/gtest.h>

namespace lazuli::sched {
namespace {

class Weights : public testing::Test {
 protected:
  // The depth of each spark that a run has left waiting.
  bool add(OpenLists& lists, const std::vector<uint32_t>& depths, bool has_entered_any, Weight whole = {1}) {
    std::vector<machine::Spark> made;
    made.reserve(depths.size());
    for (const uint32_t depth : depths) made.push_back({.depth_words = depth});
    return lists.add(made, has_entered_any, whole, corrections);
  }

  Corrections corrections;
  OpenLists task;
};

TEST_F(Weights, EachListDividesThePartThatItsMakerIsIn) {
  EXPECT_TRUE(add(task, {10, 10, 10, 20}, true));
  EXPECT_FLOAT_EQ(task.of_spark(10).value(), 1.0F / 4);
  EXPECT_FLOAT_EQ(task.of_spark(20).value(), 1.0F / 8);
  EXPECT_FALSE(add(task, {15, 15}, false));
  EXPECT_FLOAT_EQ(task.of_spark(15).value(), 1.0F / 8);
  EXPECT_EQ(task.of_spark(20).value(), 0);
}

TEST_F(Weights, AListThatGrowsCorrectsWhatHasBeenMadeFromItsFirstSpark) {
  add(task, {10}, false);
  OpenLists thief;
  add(thief, {5, 5}, false, task.of_spark(10));
  const Weight grandchild = thief.of_spark(5);
  EXPECT_FLOAT_EQ(grandchild.value(), 1.0F / 4);
  EXPECT_TRUE(add(task, {10, 10, 10, 10}, false));
  EXPECT_FLOAT_EQ(grandchild.value(), 1.0F / 10);
  EXPECT_FLOAT_EQ(task.of_spark(10).value(), 1.0F / 5);
}

TEST_F(Weights, AListThatHasEndedIsReplacedByTheNextAtItsDepth) {
  add(task, {10, 20, 20}, true);
  task.end_last(2);
  EXPECT_FLOAT_EQ(task.of_spark(20).value(), 1.0F / 4);
  add(task, {20, 20, 20, 20}, false);
  EXPECT_FLOAT_EQ(task.of_spark(20).value(), 1.0F / 8);
}

TEST_F(Weights, ADeepRecursionKeepsFewListsAndASnapshotHasThem) {
  for (uint32_t depth = 1; depth < 100'000; ++depth) add(task, {depth}, false);
  ByteWriter out;
  task.write(out);
  EXPECT_LT(out.view().size(), 300);
  OpenLists restored;
  ByteReader in(out.view());
  restored.read(in);
  EXPECT_FLOAT_EQ(restored.of_spark(3).value(), 1.0F / 8);
}

}  // namespace
}  // namespace lazuli::sched
