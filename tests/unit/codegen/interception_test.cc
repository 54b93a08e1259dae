// A task that an interceptor keeps out of a thunk, as a claim on that thunk's value does.
#include <gmock/gmock.h>

#include "code/loader.h"
#include "unit/codegen/compile_text.h"

namespace lazuli::codegen {
namespace {

using machine::Outcome;

// Keeps the first task that enters a thunk waiting for `claim`.
struct Claimant : machine::Interceptor {
  explicit Claimant(machine::Machine& machine) : claim(machine.heap(), machine.make_remote(0, 0)) {}

  std::optional<Value> intercept(Value /*thunk*/, Header /*header*/) override {
    return entries++ == 0 ? std::optional(claim.get()) : std::nullopt;
  }
  void after_run(machine::TaskId /*task*/) override {}

  heap::Handle claim;
  int entries = 0;
};

// It has no blackhole yet, by which the collector could tell that it is needed.
TEST(Interception, AWeakTaskThatWaitsToEnterItsOwnGoalOutlivesAMajorCollection) {
  NoInput host;
  machine::Machine machine({.heap = {.nursery_bytes = 4096}}, host);
  const Header header = code::Loader::instance().load(compile(R"((def main (\ (u) (sum (upto 1 100)))))"));
  const heap::Handle goal(machine.heap(), machine.heap().allocate(header));
  Claimant claimant(machine);
  machine.set_interceptor(&claimant, {header.low()});
  const machine::TaskId task = machine.spawn(goal.get());
  machine.set_weak(task, true);
  const auto run = [&] {
    for (;;) {
      if (const Outcome outcome = machine.run(task); outcome.kind != Outcome::Kind::Yielded) return outcome;
    }
  };

  ASSERT_EQ(run().kind, Outcome::Kind::Blocked);
  ASSERT_EQ(claimant.entries, 1);
  ASSERT_EQ(goal.get().header(), header);

  machine.heap().collect(/*major=*/true);
  ASSERT_THAT(machine.take_abandoned(), testing::IsEmpty());
  machine.resolve(claimant.claim.get(), goal.get());
  EXPECT_EQ(run().value, Value::small_word(5050));
}

}  // namespace
}  // namespace lazuli::codegen
