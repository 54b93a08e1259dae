// Takes a thunk's evaluation away from the task that began it.
#include <gtest/gtest.h>

#include "code/loader.h"
#include "machine/attempt.h"
#include "unit/codegen/compile_text.h"

namespace lazuli::codegen {
namespace {

using machine::Outcome;

// `outer` forces `inner`, which is slow, and main needs both.
class Detach : public testing::Test {
 protected:
  Detach() {
    const code::Executable executable = compile(R"(
      (def main (\ (u) (let inner (sum (upto 1 10000)) (let outer (add inner (I 1)) (digit outer inner))))))");
    main_ = machine_.spawn(machine_.heap().allocate(code::Loader::instance().load(executable)));
    for (int runs = 0; runs < 5; ++runs) machine_.run(main_);
  }

  // Counts from the outside, where main's own thunk is.
  Value thunk(size_t number) {
    std::vector<Value> thunks;
    machine_.task(main_).stack.for_each_thunk(SIZE_MAX, [&](Value each, uint32_t /*address*/) {
      thunks.insert(thunks.begin(), each);
      return true;
    });
    return thunks.at(number);
  }

  Outcome finish(machine::TaskId task) {
    for (;;) {
      if (const Outcome outcome = machine_.run(task); outcome.kind != Outcome::Kind::Yielded) return outcome;
    }
  }

  NoInput host_;
  machine::Machine machine_{{.heap = {.nursery_bytes = 256}, .safe_points_per_run = 100}, host_};
  machine::TaskId main_ = 0;
};

TEST_F(Detach, TheThunkTakesAnotherValueAndWhatItHadBegunIsNotLost) {
  const Value outer = thunk(1);
  const auto detached = machine_.detach(main_, outer);
  ASSERT_TRUE(detached);
  machine_.resolve(outer, Value::small_word(7));

  const Outcome wait = finish(main_);
  ASSERT_EQ(wait.kind, Outcome::Kind::Blocked);
  EXPECT_EQ(wait.value.header().task(), detached->task);
  EXPECT_EQ(finish(detached->task).value, Value::small_word(50'005'001));
  EXPECT_EQ(finish(main_).value, Value::small_word(50'005'070));
}

TEST_F(Detach, TheThunkCanFallBackOnTheNewTask) {
  const Value outer = thunk(1);
  machine_.watch(thunk(2), 42);
  const auto detached = machine_.detach(main_, outer);
  ASSERT_TRUE(detached);
  EXPECT_EQ(machine_.take_woken(), std::vector<uint64_t>{42});
  machine_.resolve(outer, detached->blackhole);

  EXPECT_EQ(finish(main_).kind, Outcome::Kind::Blocked);
  EXPECT_EQ(finish(detached->task).kind, Outcome::Kind::Finished);
  EXPECT_EQ(finish(main_).value, Value::small_word(550'055'010));
}

TEST_F(Detach, LeavesATaskWholeThatHasNoFrameForTheThunk) {
  EXPECT_FALSE(machine_.detach(main_, machine_.make_remote(0, 0)));
  EXPECT_EQ(finish(main_).value, Value::small_word(550'055'010));
}

TEST_F(Detach, ALateVerdictIsNotTakenForTheThunksValue) {
  const code::Executable executable = compile(R"(
    (def main (\ (u) (let inner (sum (upto 1 10))
      (let outer (case (Attempt inner 1000) took (_ (add took (I 0)))) (digit outer outer))))))");
  main_ = machine_.spawn(machine_.heap().allocate(code::Loader::instance().load(executable)));
  ASSERT_EQ(finish(main_).kind, Outcome::Kind::Attempting);

  const Value outer = thunk(1);
  const auto detached = machine_.detach(main_, outer);
  ASSERT_TRUE(detached);
  machine_.give_verdict(main_, Value::small_word(7));
  machine_.resolve(outer, Value::small_word(3));
  EXPECT_EQ(finish(main_).value, Value::small_word(33));
  EXPECT_EQ(finish(detached->task).value, machine::kAttemptOverdue);
}

}  // namespace
}  // namespace lazuli::codegen
