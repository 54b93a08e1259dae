#include <gtest/gtest.h>

#include "sched/local/tasks.h"

namespace lazuli::sched {
namespace {

class DormantTasks : public testing::Test, private machine::Host {
 protected:
  // A thunk that the task is evaluating.
  Value blackhole_of(machine::TaskId owner) {
    const Header header = Header::make(Kind::Blackhole, abi::address(abi::Stub::Blocked));
    return machine_.heap().allocate({header.bits | uint64_t{owner} << 32});
  }
  void run(TaskRecord* task) { tasks_.account(machine_.run(task->id), {}, false); }
  // Ends the waits for a blackhole, as its update does.
  void finish(Value blackhole) {
    machine::Watches::Tokens tokens;
    machine::Watches(machine_.task(blackhole.header().task()).watches).wake(blackhole, tokens);
    for (const uint64_t token : tokens) machine_.watch({}, token);
    tasks_.wake(/*takes_one=*/false);
  }

  machine::Machine machine_{{.heap = {.limit_bytes = size_t{1} << 20}}, *this};
  Tasks tasks_{machine_, 2};

 private:
  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }
};

TEST_F(DormantTasks, OneThatNothingWaitsForStaysAsleep) {
  tasks_.adopt_dormant(machine_.spawn({}));
  EXPECT_EQ(tasks_.ready(), 0);
}

TEST_F(DormantTasks, OneThatWasAwaitedBeforeItsAdoptionRuns) {
  const machine::TaskId ahead = machine_.spawn({});
  tasks_.start_root(blackhole_of(ahead));
  run(tasks_.take(Band::kUrgent));
  ASSERT_EQ(tasks_.ready(), 0);
  tasks_.adopt_dormant(ahead);
  const TaskRecord* first = tasks_.take(Band::kUrgent);
  ASSERT_NE(first, nullptr);
  EXPECT_EQ(first->id, ahead);
  EXPECT_EQ(Tasks::urgency(*first), Urgency::kDemanded);
}

TEST_F(DormantTasks, OneThatIsEndedDuringAnAttemptLeavesItsFailure) {
  TaskRecord& task = tasks_.begin(machine_.make_remote(0, 0), Rank::awaited());
  const Value thunk = blackhole_of(task.id);
  ASSERT_EQ(machine_.run_slice(task.id).kind, machine::Outcome::Kind::Blocked);
  tasks_.begin_attempt({machine::Outcome::Kind::Attempting, Value::small_word(1)}, {}, false, {});
  const Value failure = machine::make_failure(machine_.heap(), machine::Reason::Memory, "out of memory");
  tasks_.fail(task, failure);
  EXPECT_EQ(machine_.inspect(thunk), failure);
}

TEST_F(DormantTasks, DemandReachesAnAttemptThatIsUnderWay) {
  const TaskRecord& search = tasks_.begin({}, Rank::awaited());
  tasks_.begin_attempt({machine::Outcome::Kind::Attempting, Value::small_word(1)}, {}, false, {});
  const TaskRecord& attempt = *tasks_.held();
  EXPECT_EQ(Tasks::urgency(attempt), Urgency::kSpeculative);
  tasks_.start_root(blackhole_of(search.id));
  run(tasks_.take(Band::kUrgent));
  EXPECT_EQ(tasks_.take(Band::kUrgent), &attempt);
  EXPECT_EQ(Tasks::urgency(attempt), Urgency::kDemanded);
}

TEST_F(DormantTasks, OneThatOnlyAnOverdueAttemptWaitsForSleepsAgain) {
  const machine::TaskId loser = machine_.spawn({});
  tasks_.adopt_dormant(loser);
  const TaskRecord& root = tasks_.start_root({});
  tasks_.take(Band::kUrgent);
  tasks_.begin_attempt({machine::Outcome::Kind::Attempting, blackhole_of(loser)}, {}, false, {});
  tasks_.account_attempt(machine_.run(tasks_.held()->id), {}, false, {});
  EXPECT_EQ(Tasks::urgency(*tasks_.find(loser)), Urgency::kDemanded);
  tasks_.give_up_overdue(Time{} + 1s);
  EXPECT_EQ(tasks_.take(Band::kUrgent), &root);
  EXPECT_EQ(tasks_.waiting(), 0);
}

// A task that only waits on another node's behalf has no thunk of its own, so a major collection drops it.
TEST_F(DormantTasks, SoDoesOneWhoseWaiterHasBeenCollected) {
  const machine::TaskId ahead = machine_.spawn({});
  const heap::Handle request(machine_.heap(), blackhole_of(ahead));
  tasks_.start(request.get(), Rank::awaited(), Urgency::kDemanded);
  run(tasks_.take(Band::kUrgent));
  machine_.heap().collect(true);
  tasks_.drop_abandoned();
  ASSERT_EQ(tasks_.size(), 0);
  tasks_.adopt_dormant(ahead);
  const TaskRecord* first = tasks_.take(Band::kUrgent);
  ASSERT_NE(first, nullptr);
  EXPECT_EQ(first->id, ahead);
  EXPECT_EQ(Tasks::urgency(*first), Urgency::kDemanded);
}

TEST_F(DormantTasks, OneThatIsAwaitedWhileItRunsForAnotherRunsOn) {
  const machine::TaskId ahead = machine_.spawn({});
  tasks_.adopt_dormant(ahead);
  const heap::Handle inner(machine_.heap(), blackhole_of(ahead));
  run(&tasks_.begin(inner.get(), Rank::awaited()));
  heap::set_this_evaluator(1);
  const TaskRecord* roused = tasks_.take(Band::kUrgent);
  heap::set_this_evaluator(0);
  ASSERT_NE(roused, nullptr);
  run(&tasks_.begin(blackhole_of(ahead), Rank::awaited()));

  finish(inner.get());
  heap::set_this_evaluator(1);
  tasks_.account({machine::Outcome::Kind::Yielded}, {}, false);
  EXPECT_EQ(tasks_.take(Band::kUrgent), roused);
  heap::set_this_evaluator(0);
}

}  // namespace
}  // namespace lazuli::sched
