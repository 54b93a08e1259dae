#include "machine/spark_log.h"

#include <gmock/gmock.h>

#include <array>
#include <deque>

namespace lazuli::machine {
namespace {

using testing::ElementsAre;

class SparkLogTest : public testing::Test {
 protected:
  struct Made {
    uint32_t depth_words;
    bool is_entered = false;
    uint32_t code = 1;
  };

  // The depths that the waiting sparks of one run count as.
  std::vector<uint32_t> read(const std::vector<Made>& made, uint32_t end_words, bool has_blocked = false) {
    constexpr uintptr_t kBase = 1 << 20;
    const auto stack_at = [](uint32_t words) { return kBase - words * sizeof(uint64_t); };
    std::deque<std::array<uint64_t, 2>> thunks;
    std::deque<SparkCell> cells;
    for (const Made& spark : made) {
      thunks.push_back({Header::make(Kind::Thunk, spark.code, 0, 1).bits, 0});
      cells.push_back({cells.empty() ? nullptr : &cells.back(),
                       spark.is_entered ? Value::small_word(0) : Value::of(thunks.back().data()),
                       stack_at(spark.depth_words)});
    }
    std::vector<Spark> sparks;
    EXPECT_EQ(log_.read({&cells.back(), kBase, stack_at(end_words), has_blocked}, sparks), made.size());
    std::vector<uint32_t> depths;
    depths.reserve(sparks.size());
    for (const Spark& spark : sparks) depths.push_back(spark.depth_words);
    return depths;
  }
  void learn_list() { read({{10, true}, {13}, {16}}, 14); }

  SparkLog log_;
};

TEST_F(SparkLogTest, ARecursionThatIsStillDescendingKeepsItsDepths) {
  EXPECT_THAT(read({{10}, {13}, {16}}, 30), ElementsAre(10, 13, 16));
}

TEST_F(SparkLogTest, ASearchThatReturnsWithItsAnswerIsNoList) {
  EXPECT_THAT(read({{10}, {13}, {16}}, 2), ElementsAre(10, 13, 16));
}

TEST_F(SparkLogTest, ARecursionThatReturnsToItsFirstSparkIsAList) {
  EXPECT_THAT(read({{10, true}, {13}, {16}, {19}, {15, true}, {18}}, 40), ElementsAre(10, 10, 10, 15));
}

TEST_F(SparkLogTest, AListWhoseFirstSparkWasStolenIsKnownWhenItsMakerWaits) {
  EXPECT_THAT(read({{10}}, 12), ElementsAre(10));
  EXPECT_THAT(read({{13}, {16}}, 11, /*has_blocked=*/true), ElementsAre(10, 10));
}

TEST_F(SparkLogTest, AKnownListHasOneDepthOverSeveralRuns) {
  learn_list();
  EXPECT_THAT(read({{50}, {53}}, 55), ElementsAre(50, 50));
  EXPECT_THAT(read({{56}, {59}, {62, false, 2}}, 70), ElementsAre(50, 50, 62));
}

TEST_F(SparkLogTest, NeedingTheDeeperSparkFirstUndoesAList) {
  learn_list();
  EXPECT_THAT(read({{50}, {53}, {56, true}}, 70), ElementsAre(50, 53));
}

}  // namespace
}  // namespace lazuli::machine
