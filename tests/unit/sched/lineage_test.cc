#include "sched/lineage.h"

#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <thread>

#include "unit/sched/site.h"

namespace lazuli::sched {
namespace {

struct OneRun : Site {
  using Site::Site;

  Name name(const Lineage::PinPointer& pin) {
    lineage.read(SIZE_MAX / 2);
    const std::optional<Name> name = lineage.name_of(*pin);
    EXPECT_TRUE(name);
    return name.value_or(Name{});
  }
  Name name(Value variable, bool is_first_par = false) {
    return name(lineage.describe(thunk(0, variable), is_first_par));
  }
  heap::Handle hold(Value value) { return {machine.heap(), value}; }

  Lineage lineage{machine, code};
};

class LineageTest : public testing::Test {
 protected:
  OneRun first_{0x1000};
  OneRun second_{0x9000};
};

TEST_F(LineageTest, CodeAndEveryFieldMatterAndAddressesDoNot) {
  for (const int64_t length : {3, 100'000}) {
    const Name name = first_.name(first_.list(length, first_.thunk(0, {})));
    EXPECT_EQ(name, second_.name(second_.list(length, second_.thunk(0, {}))));
    EXPECT_NE(name, second_.name(second_.list(length, second_.thunk(1, {}))));
    EXPECT_NE(name, second_.name(second_.list(length, second_.thunk(0, Value::small_word(1)))));
    EXPECT_NE(name, second_.name(second_.list(length + 1, second_.thunk(0, {}))));
  }
}

TEST_F(LineageTest, ASharedThunkKeepsItsNameWhateverBecomesOfIt) {
  const auto name_of_sibling = [](OneRun& run, bool is_evaluated, bool is_lent) {
    const heap::Handle shared = run.hold(run.thunk(1, {}));
    run.name(shared.get());
    if (is_lent) run.machine.resolve(shared.get(), run.machine.make_remote(1, 1));
    if (is_lent) shared.get().pointer(0) = {};
    if (is_evaluated) run.machine.resolve(shared.get(), run.list(5));
    is_lent ? run.machine.heap().collect(true) : run.lineage.update_all();
    return run.name(run.pair({}, shared.get()));
  };
  const Name name = name_of_sibling(first_, false, false);
  EXPECT_EQ(name, name_of_sibling(second_, true, false));
  EXPECT_EQ(name, name_of_sibling(second_, false, true));
  EXPECT_EQ(name, name_of_sibling(second_, true, true));
}

TEST_F(LineageTest, ASelectorKeepsItsNameWhileItIsEntered) {
  const Value selector = first_.machine.heap().allocate(Header::make(Kind::Selector, 0x1000, 1, 0, 1));
  const Value selected = first_.thunk(1, {});
  selector.pointer(0) = first_.pair({}, selected);
  first_.name(selector);
  const Name name = first_.name(first_.pair(selector, {}));
  ASSERT_TRUE(first_.machine.try_claim(selector));
  EXPECT_EQ(first_.name(first_.pair(selector, {})), name);
  first_.machine.resolve(selected, Value::small_word(7));
  EXPECT_EQ(first_.name(first_.pair(selector, {})), second_.name(second_.pair(Value::small_word(7), {})));
}

TEST_F(LineageTest, AFailureTakesNoNameFromTheThunkThatItReplaces) {
  const Value pinned = first_.thunk(1, {});
  first_.name(pinned);
  const Value lost = machine::make_failure(first_.machine.heap(), machine::Reason::Lost, "lost");
  first_.machine.resolve(pinned, lost);
  first_.lineage.update_all();
  EXPECT_FALSE(first_.lineage.describe(first_.thunk(0, lost)));
}

TEST_F(LineageTest, TwoThunksOfOneDescriptionDiffer) {
  const Value left = first_.thunk(0, {});
  const Value right = first_.thunk(1, {});
  first_.name(first_.pair(left, right));
  EXPECT_NE(first_.name(first_.pair(left, {})), first_.name(first_.pair(right, {})));
}

TEST_F(LineageTest, APinThatBecomesANumberStandsForIt) {
  for (const int64_t number : {int64_t{7}, INT64_MAX}) {
    const Value shared = first_.thunk(1, {});
    first_.name(shared);
    const Lineage::PinPointer sibling = first_.lineage.describe(first_.thunk(0, shared));
    first_.machine.resolve(shared, first_.machine.heap().make_word(number));
    EXPECT_EQ(first_.name(sibling), second_.name(second_.machine.heap().make_word(number)));
  }
}

TEST_F(LineageTest, LargeDataIsReadOnceAndAcrossCollections) {
  const auto make = [](OneRun& run) {
    const Value shared = run.thunk(1, {});
    return run.pair(shared, run.list(100'000, shared));
  };
  const heap::Handle data = first_.hold(make(first_));
  const Lineage::PinPointer spark = first_.lineage.describe(first_.thunk(0, data.get()));
  for (bool is_major = false; first_.lineage.is_reading(); is_major = !is_major) {
    EXPECT_FALSE(first_.lineage.name_of(*spark));
    first_.lineage.read(50'000);
    first_.machine.heap().collect(is_major);
  }
  EXPECT_EQ(first_.name(spark), second_.name(make(second_)));
  first_.lineage.describe(first_.thunk(1, data.get()));
  EXPECT_FALSE(first_.lineage.is_reading());
}

TEST_F(LineageTest, OnlyTheFirstParLeavesItsDataUnread) {
  const Value left = first_.list(1000);
  const Value right = first_.list(1000, first_.thunk(0, {}));
  first_.lineage.describe(first_.thunk(1, left), /*is_first_par=*/true);
  const Lineage::PinPointer sibling = first_.lineage.describe(first_.thunk(0, left));
  EXPECT_FALSE(first_.lineage.is_reading());
  EXPECT_NE(first_.name(sibling), first_.name(right));
  EXPECT_NE(first_.name(sibling), second_.name(second_.list(1000)));
}

// node-7. In one run the thunk has got further down the list than in the other.
TEST_F(LineageTest, NothingBelowAThunkIsNamedUnread) {
  const auto name_of_rest = [](OneRun& run, int64_t length) {
    const Value rest = run.list(length);
    run.name(run.thunk(1, rest), /*is_first_par=*/true);
    return run.name(rest);
  };
  EXPECT_NE(name_of_rest(first_, 1000), name_of_rest(second_, 993));
}

// K4. Data that holds a thunk takes a place in a description. If the thunk is evaluated while the description
// is being made, later places must not pass for those of a run in which it was evaluated before.
TEST_F(LineageTest, AThunkThatIsEvaluatedMeanwhileShiftsNoName) {
  constexpr int kRounds = 3000;
  const Value number = Value::small_word(7);
  std::atomic<Value> due;
  const std::jthread evaluator([&](const std::stop_token& stop) {
    for (int round = 0; !stop.stop_requested();) {
      const Value thunk = due.exchange({});
      if (thunk.is_immediate()) continue;
      for (int spins = round++ % 200; spins > 0; --spins) cpu_relax();
      machine::claim(thunk, machine::kClaimant);
      std::atomic_ref(thunk.pointer(0).bits).store(number.bits);
      thunk.set_header(abi::kIndirection);
    }
  });
  std::map<Name, int> owners;
  for (int round = 0; round < kRounds; ++round) {
    Lineage lineage(first_.machine, first_.code);
    const Value racing = round == 0 ? number : first_.thunk(0, {});
    const std::array later{first_.thunk(0, {}), first_.thunk(1, {})};
    const Value data = first_.thunk(1, first_.pair(first_.list(35), racing));
    const Value spark = first_.thunk(0, first_.pair(data, first_.pair(later[0], later[1])));
    // Data that lies in small data takes no place, so the race's is below a thunk.
    due = racing;
    if (!lineage.describe(spark)) continue;
    for (int which = 0; which < 2; ++which) {
      const std::optional<Name> name = lineage.name_of(*lineage.describe(later.at(which)));
      ASSERT_EQ(owners.try_emplace(name.value(), which).first->second, which) << round;
    }
  }
}

TEST_F(LineageTest, WhatIsAbsentOrGarbageGivesNoName) {
  const Value absent = first_.machine.make_remote(1, 1);
  absent.pointer(0) = {};
  EXPECT_FALSE(first_.lineage.describe(first_.thunk(0, absent)));
  const Lineage::PinPointer far = first_.lineage.describe(first_.thunk(0, first_.list(1000, absent)));
  first_.lineage.read(SIZE_MAX / 2);
  const Lineage::PinPointer dropped = first_.lineage.describe(first_.thunk(0, first_.list(1000)));
  first_.machine.heap().collect(true);
  first_.lineage.read(SIZE_MAX / 2);
  for (const Lineage::PinPointer& pin : {far, dropped})
    EXPECT_TRUE(!first_.lineage.name_of(*pin) && Lineage::has_failed(*pin));
}

}  // namespace
}  // namespace lazuli::sched
