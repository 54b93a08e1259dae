#include "simulation/known_bug.h"
#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

bool is_thunk(Value value) { return !value.is_evaluated() && value.header().is_thunk(); }

TEST(Recalls, AThunkThatHasNotBeenEnteredComesHomeAlongAChainOfLoans) {
  Heaps heaps(3);
  const heap::Handle home = heaps[0].keep(heaps[0].spark(heaps[0].list(5)));
  const heap::Handle last = heaps.lend(1, 2, heaps.lend(0, 1, home.get()).get());
  heaps[0].graph.recall_loans(false);
  heaps.settle();
  EXPECT_TRUE(is_thunk(home.get()));
  EXPECT_FALSE(is_thunk(last.get()));
  ASSERT_EQ(heaps[0].resparked.size(), 1);
  EXPECT_EQ(heaps[0].resparked[0].get(), home.get());
  EXPECT_EQ(read_list(heaps[0], home.get().pointer(0)), 5);
  EXPECT_EQ(heaps[0].graph.counters().repairs, 0);
}

TEST(Recalls, TheBorrowerThenGetsTheLendersValue) {
  Heaps heaps(2);
  heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  heaps[0].graph.recall_loans(false);
  heaps.settle();
  heaps[0].machine.resolve(home.get(), heaps[0].list(3));
  home = {};
  heaps[0].resparked.clear();
  heaps.collect_everywhere();
  EXPECT_EQ(read_list(heaps[1], borrowed.get()), 3);
  EXPECT_EQ(heaps[1].graph.counters().resumed_copies, 0);
}

TEST(Recalls, AThunkThatHasGoneRoundMeanwhileIsNotLost) {
  Heaps heaps(3);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  heaps[0].graph.recall_loans(false);
  heaps.lend(2, 1, heaps.lend(0, 2, heaps.lend(1, 0, borrowed.get()).get()).get());
  heaps.settle();
  EXPECT_TRUE(is_thunk(home.get()));
  EXPECT_FALSE(is_thunk(borrowed.get()));
}

TEST(Recalls, TheBorrowerCanEvictThatValue) {
  Heaps heaps(2);
  const Heaps::Shared other = heaps.share(0, 1, heaps[0].list(3));
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  heaps[0].graph.recall_loans(false);
  heaps.settle();
  heaps[0].machine.resolve(home.get(), heaps[0].list(1000));
  const heap::Handle pair = heaps[1].keep(heaps[1].pair(borrowed.get(), {}));
  EXPECT_EQ(read_list(heaps[1], borrowed.get()), 1000);
  heaps.collect_everywhere();
  heaps[1].graph.shed();
  ASSERT_FALSE(pair.get().pointer(0).is_evaluated());
  EXPECT_EQ(read_list(heaps[1], pair.get().pointer(0)), 1000);
  EXPECT_EQ(heaps[1].graph.counters().detours, 0);
}

TEST(Recalls, TheBorrowerHasTheThunkAgainIfTheLenderDies) {
  Heaps heaps(2);
  const heap::Handle home = heaps[0].keep(heaps[0].spark(Value::small_word(5)));
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  heaps[0].graph.recall_loans(false);
  heaps.settle();
  heaps.kill(0);
  const Value thunk = heaps[1].force(borrowed.get());
  ASSERT_TRUE(is_thunk(thunk));
  EXPECT_EQ(thunk.pointer(0), Value::small_word(5));
}

TEST(Recalls, AnEvaluationThatItsHostWillNotGiveUpStays) {
  Heaps heaps(2);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  ASSERT_TRUE(machine::claim(borrowed.get(), heaps[1].machine.spawn({})));
  heaps[0].graph.recall_loans(true);
  heaps.settle();
  EXPECT_EQ(home.get().kind(), Kind::Remote);
  EXPECT_EQ(heaps[0].graph.counters().loans_recalled, 0);
}

// Its input is an earlier spark's result, which only the recipe still reaches.
void expect_no_recall_that_needs_a_repair(int cells_before_input) {
  Heaps heaps(3);
  heap::Handle earlier = heaps[0].keep(heaps[0].spark({}));
  heaps[1].machine.resolve(heaps.lend(0, 1, earlier.get()).get(), heaps[1].pair(heaps[1].spark({}), {}));
  heaps.settle();
  Value input = earlier.get().pointer(0);
  for (int cell = 0; cell < cells_before_input; ++cell) input = heaps[0].pair({}, input);
  const heap::Handle home = heaps[0].keep(heaps[0].spark(input));
  earlier = {};
  const heap::Handle borrowed = heaps.lend(0, 2, home.get());
  borrowed.get().pointer(0) = {};  // As if its evaluation had passed that.
  heaps.collect_everywhere();
  for (int age = 0; age < 3 && cells_before_input > 0; ++age) {  // The cells are cached for a while.
    heaps.pass(3s);
    heaps.collect_everywhere();
  }
  heaps[0].graph.recall_loans(true);
  heaps.settle();
  EXPECT_TRUE(is_thunk(borrowed.get()));
  EXPECT_EQ(heaps[0].graph.counters().loans_recalled, 0);
}

TEST(Recalls, ARecipeThatWouldNeedARepairIsNotUsed) { expect_no_recall_that_needs_a_repair(0); }

// K30
TEST(Recalls, NorIsOneThatWouldNeedItFarDown) { expect_no_recall_that_needs_a_repair(600); }

// K29. The spark comes home with the recipe of its input, which the borrower had finished and used up.
TEST(Recalls, AThunkThatWentAlongIsNotEvaluatedAgain) {
  constexpr Header kInput = Header::make(Kind::Thunk, 0x2000'0100, 1);
  Heaps heaps(2, 0, {kSpark, kInput});
  heaps.lend(0, 1, heaps[0].make(kInput, {{}}));  // So that its code is known as a spark's.
  const heap::Handle home = heaps[0].keep(heaps[0].spark(heaps[0].make(kInput, {{}})));
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  ASSERT_TRUE(is_thunk(borrowed.get().pointer(0)));
  heaps[1].machine.resolve(borrowed.get().pointer(0), heaps[1].list(3));
  borrowed.get().pointer(0) = {};  // As if its evaluation had passed that.
  heaps.collect_everywhere();
  heaps[0].graph.recall_loans(true);
  heaps.settle();
  const auto is_input_to_do = [&] { return is_thunk(home.get()) && is_thunk(follow(home.get().pointer(0))); };
  KNOWN_BUG(EXPECT_FALSE(is_input_to_do()), "is_input_to_do");
}

// Otherwise the field would wait for the lender, whose recipe selects that field.
TEST(Recalls, ASelectorThatHasBecomeItsFieldStays) {
  constexpr Header kSelector = Header::make(Kind::Selector, 0x2000'0100, 1, 0, 0);
  Heaps heaps(2, 0, {kSpark, kSelector});
  const heap::Handle record = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle home = heaps[0].keep(heaps[0].make(kSelector, {record.get()}));
  const heap::Handle borrowed_record = heaps.lend(0, 1, record.get());
  const heap::Handle borrowed = heaps.lend(0, 1, home.get());
  heaps[1].machine.resolve(borrowed_record.get(), heaps[1].pair(heaps[1].spark({}), {}));
  heaps[1].machine.heap().collect(true);
  ASSERT_EQ(borrowed.get(), borrowed_record.get().pointer(0));
  heaps[0].graph.recall_loans(true);
  heaps.settle();
  EXPECT_TRUE(is_thunk(borrowed.get()));
  EXPECT_EQ(heaps[0].graph.counters().loans_recalled, 0);
}

}  // namespace
}  // namespace lazuli::graph
