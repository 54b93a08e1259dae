#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

bool is_thunk(Value value) { return !value.is_evaluated() && value.header().is_thunk(); }

TEST(Loans, TheValueIsWrittenBackAlongAChainOfLoans) {
  Heaps heaps(3);
  const heap::Handle home = heaps[0].keep(heaps[0].spark(Value::small_word(5)));
  const heap::Handle first = heaps.lend(0, 1, home.get());
  const heap::Handle second = heaps.lend(1, 2, first.get());
  EXPECT_EQ(second.get().pointer(0), Value::small_word(5));
  heaps[2].machine.resolve(second.get(), heaps[2].list(10'000));
  heaps.settle();
  EXPECT_TRUE(home.get().is_evaluated());
  EXPECT_EQ(read_list(heaps[0], home.get()), 10'000);
  EXPECT_EQ(heaps[0].graph.counters().repairs, 0);
}

TEST(Loans, ALoanThatComesHomeIsTheThunkAgain) {
  Heaps heaps(2);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  const heap::Handle returned = heaps.lend(1, 0, borrowed.get());
  EXPECT_EQ(returned.get(), home.get());
  EXPECT_TRUE(is_thunk(home.get()));
}

TEST(Loans, DemandFollowsTheLoan) {
  Heaps heaps(3);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle last = heaps.lend(1, 2, heaps.lend(0, 1, home.get()).get());
  heaps.settle();
  EXPECT_TRUE(heaps[2].wanted.empty());
  heaps[0].graph.on_blocked(home.get(), true);
  heaps.settle();
  ASSERT_EQ(heaps[2].wanted.size(), 1);
  EXPECT_EQ(heaps[2].wanted[0].get(), last.get());
}

TEST(Loans, GarbageCancelsAChainOfLoans) {
  Heaps heaps(3);
  heaps.lend(1, 2, heaps.lend(0, 1, heaps[0].spark({})).get());
  heaps.pass(50ms);
  EXPECT_EQ(heaps[0].graph.counters().loans_cancelled, 1);
  EXPECT_EQ(heaps[1].graph.counters().loans_cancelled, 1);
}

TEST(Loans, TheBorrowersDeathGivesBackTheRecipe) {
  Heaps heaps(2);
  const heap::Handle home = heaps[0].keep(heaps[0].spark(heaps[0].list(5)));
  heaps.lend(0, 1, home.get());
  heaps.collect_everywhere();
  heaps.kill(1);
  ASSERT_EQ(heaps[0].resparked.size(), 1);
  EXPECT_EQ(heaps[0].resparked[0].get(), home.get());
  EXPECT_EQ(read_list(heaps[0], home.get().pointer(0)), 5);
  heaps.collect_everywhere();
  EXPECT_EQ(heaps[0].graph.count_reruns(), 0);
  heaps[0].machine.resolve(home.get(), Value::small_word(1));
  EXPECT_EQ(heaps[0].graph.count_reruns(), 1);
}

TEST(Loans, ALostSparkComesBackWithTheThunkThatItTookAlong) {
  constexpr Header kSeed = Header::make(Kind::Thunk, 0x2000'0040, 1);
  Heaps heaps(2, 0, {kSpark, kSeed});
  const heap::Handle seed = heaps[0].keep(heaps[0].make(kSeed, {Value::small_word(5)}));
  const heap::Handle home = heaps[0].keep(heaps[0].spark(seed.get()));
  heaps.lend(0, 1, home.get());
  ASSERT_FALSE(is_thunk(seed.get()));
  heaps.kill(1);
  EXPECT_TRUE(is_thunk(seed.get()));
  EXPECT_EQ(follow(home.get().pointer(0)), seed.get());
}

TEST(Loans, ASparkThatKeepsFailingAsLostIsLeftUntilItIsNeeded) {
  Heaps heaps(2);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  for (int turn = 0; turn < 2; ++turn) {
    const heap::Handle borrowed = heaps.lend(0, 1, home.get());
    heaps[1].machine.resolve(borrowed.get(),
                             machine::make_failure(heaps[1].machine.heap(), machine::Reason::Lost, "lost"));
    heaps.settle();
    ASSERT_TRUE(is_thunk(home.get()));
    EXPECT_EQ(heaps[0].resparked.size(), 1);
  }
}

TEST(Loans, OneWhoseBorrowersDieIsOfferedEachTime) {
  Heaps heaps(4);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  for (size_t borrower = 1; borrower < 4; ++borrower) {
    heaps.lend(0, borrower, home.get());
    heaps.kill(borrower);
    EXPECT_EQ(heaps[0].resparked.size(), borrower);
  }
}

// The task that waits is garbage until the repair reaches its thunk, and does not say twice what it waits
// for.
TEST(Loans, AWaitThatOnlyARecipeReachedGoesOnWithTheRepair) {
  Heaps heaps(4);
  const heap::Handle slow = heaps[1].keep(heaps[1].spark({}));
  const heap::Handle borrowed = heaps.lend(1, 3, slow.get());
  heap::Handle input = heaps[0].keep(heaps[0].spark({}));
  heaps[1].machine.resolve(heaps.lend(0, 1, input.get()).get(), heaps[1].pair(slow.get(), {}));
  heaps.settle();
  const heap::Handle home = heaps[0].keep(heaps[0].spark(input.get().pointer(0)));
  heaps[2].machine.resolve(heaps.lend(0, 2, home.get()).get(), heaps[2].list(100'000));
  heaps[0].graph.on_blocked(input.get().pointer(0), true);
  input = {};
  heaps.settle();
  heaps[2].graph.shed();
  heaps[0].graph.shed();
  heaps.collect_everywhere();

  heaps.kill(2);
  read_list(heaps[0], home.get());
  ASSERT_EQ(heaps[0].wanted.size(), 1);
  heaps[3].machine.resolve(borrowed.get(), Value::small_word(7));
  heaps.settle();
  EXPECT_EQ(follow(heaps[0].wanted[0].get().pointer(0)), Value::small_word(7));
}

TEST(Loans, DataIsFreedWhenItsLastReaderDropsIt) {
  Heaps heaps(3);
  heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  heaps[1].machine.resolve(heaps.lend(0, 1, home.get()).get(), heaps[1].list(100'000));
  heaps.settle();
  {
    const auto shared = heaps.share(0, 2, home.get());
    home = {};
    heaps.collect_everywhere();
    EXPECT_GT(heaps[1].machine.heap().statistics().live_bytes, 1'000'000);
  }
  heaps.pass(5s);
  for (size_t i = 0; i < 3; ++i) heaps[i].graph.shed();
  heaps.collect_everywhere();
  EXPECT_LT(heaps[1].machine.heap().statistics().live_bytes, 10'000);
}

TEST(Loans, ASparkGoesToItsInputUnlessThatIsShared) {
  Heaps heaps(2);
  const heap::Handle input = heaps[0].keep(heaps[0].spark({}));
  heaps[1].machine.resolve(heaps.lend(0, 1, input.get()).get(), heaps[1].list(100'000));
  heaps.settle();
  EXPECT_EQ(heaps[0].graph.place_for(heaps[0].spark(heaps[0].list(3))), std::nullopt);
  EXPECT_EQ(heaps[0].graph.place_for(heaps[0].spark(input.get())), Heaps::peer(1));
  EXPECT_EQ(heaps[0].graph.place_for(heaps[0].spark(input.get())), std::nullopt);
}

TEST(Loans, AnEvictedCopyIsFetchedAgainAndNotRepaired) {
  Heaps heaps(2);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  heaps[1].machine.resolve(heaps.lend(0, 1, home.get()).get(), heaps[1].list(100'000));
  heaps.settle();
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(read_list(heaps[0], home.get()), 100'000);
    heaps.collect_everywhere();
    EXPECT_GT(heaps[0].machine.heap().statistics().live_bytes, 2'000'000);
    heaps[0].graph.shed();
    EXPECT_LT(heaps[0].machine.heap().statistics().live_bytes, 100'000);
    heaps.collect_everywhere();
  }
  EXPECT_EQ(heaps[0].graph.counters().repairs, 0);
}

// Node 0 has lent a thunk to node 1, which alone has most of its value: a tree of lists.
class Repair : public testing::Test {
 protected:
  static constexpr int kDepth = 6;
  static constexpr int64_t kLength = 300;

  Repair() {
    heaps_[1].machine.resolve(heaps_.lend(0, 1, home_.get()).get(), tree(heaps_[1], kDepth));
    heaps_.settle();
  }

  static Value tree(Heaps::Node& node, int depth) {
    return depth == 0 ? node.list(kLength) : node.pair(tree(node, depth - 1), tree(node, depth - 1));
  }

  // Evaluates each recipe that node 0 is asked for.
  int64_t count_cells(size_t reader, Value value, int depth) {
    const heap::Handle handle = heaps_[reader].keep(value);
    if (depth > 0) {
      const int64_t left = count_cells(reader, heaps_[reader].force(handle.get()).pointer(0), depth - 1);
      return left + count_cells(reader, handle.get().pointer(1), depth - 1);
    }
    const int64_t length = read_list(heaps_[reader], handle.get());
    if (heaps_[0].wanted.empty()) return length;
    for (const heap::Handle& recipe : std::exchange(heaps_[0].wanted, {})) {
      if (is_thunk(recipe.get())) heaps_[0].machine.resolve(recipe.get(), tree(heaps_[0], kDepth));
    }
    heaps_.settle();
    return read_list(heaps_[reader], handle.get());
  }

  PacketHeaps heaps_{3};
  heap::Handle home_ = heaps_[0].keep(heaps_[0].spark(heaps_[0].list(2000)));
};

TEST_F(Repair, ManyPlaceholdersShareOneEvaluation) {
  heaps_.kill(1);
  EXPECT_EQ(count_cells(0, home_.get(), kDepth), kLength << kDepth);
  EXPECT_EQ(heaps_[0].graph.counters().repairs, 1);
}

TEST_F(Repair, AThirdNodeIsServedByTheLender) {
  const auto shared = heaps_.share(0, 2, home_.get());
  Value first = shared.value.get();
  for (int i = 0; i < kDepth; ++i) first = heaps_[2].force(first).pointer(0);
  read_list(heaps_[2], first, 100);
  heaps_.collect_everywhere();
  heaps_.kill(1);
  EXPECT_EQ(count_cells(2, shared.value.get(), kDepth), kLength << kDepth);
  EXPECT_EQ(heaps_[0].graph.counters().repairs, 1);
}

TEST_F(Repair, AReferenceCollectedEarlyIsRepairedLikeADeath) {
  heaps_[1].graph.drop_references(0, 1);
  heaps_.collect_everywhere();
  EXPECT_EQ(count_cells(0, home_.get(), kDepth), kLength << kDepth);
  EXPECT_EQ(heaps_[0].graph.counters().repairs, 1);
}

TEST(Losses, ValuesThatFailedByOneLossStayApart) {
  Heaps heaps(2);
  const Value lost = machine::make_failure(heaps[0].machine.heap(), machine::Reason::Lost, "lost");
  const auto shared = heaps.share(0, 1, heaps[0].pair(lost, lost));
  const Value pair = heaps[1].force(shared.value.get());
  EXPECT_EQ(follow(pair.pointer(0)).kind(), Kind::Remote);
  EXPECT_NE(follow(pair.pointer(0)), follow(pair.pointer(1)));
}

TEST_F(Repair, WithoutARecipeTheValueIsLost) {
  heaps_.kill(1);
  heaps_.collect_everywhere();
  heaps_[0].graph.shed();
  Value value = home_.get();
  for (int i = 0; i < kDepth; ++i) value = heaps_[0].force(value.pointer(0));
  while (value.is_evaluated() && !value.is_immediate()) value = heaps_[0].force(value.pointer(1));
  ASSERT_TRUE(machine::is_failure(value));
  EXPECT_EQ(machine::reason_of(value), machine::Reason::Lost);
}

// Node 2 still takes node 1 for the value's source, though that has dropped it, and then heard of it again.
TEST(Loans, APlaceholderThatOnlyARecipeKeptDoesNotStandForANewMention) {
  Heaps heaps(3);
  const auto age = [&] {
    for (int period = 0; period < 3; ++period) {
      heaps.pass(2s);
      heaps.collect_everywhere();
    }
  };
  heap::Handle thunk = heaps[0].keep(heaps[0].spark({}));
  heap::Handle borrowed = heaps.share(0, 1, thunk.get()).value;
  heaps[1].force(borrowed.get());
  const heap::Handle shortcut = heaps.share(0, 2, thunk.get()).value;
  heaps[1].machine.resolve(std::exchange(borrowed, {}).get(), Value::small_word(7));
  heaps[0].force(std::exchange(thunk, {}).get());
  age();
  const Heaps::Shared loan = heaps.share(1, 0, heaps.share(2, 1, shortcut.get()).value.get());
  age();
  const heap::Handle again = heaps.share(2, 1, shortcut.get()).value;
  heaps[2].force(shortcut.get());
  age();
  EXPECT_EQ(heaps[1].force(again.get()), Value::small_word(7));
}

}  // namespace
}  // namespace lazuli::graph
