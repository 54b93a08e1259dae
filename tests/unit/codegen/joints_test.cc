// What a stack shows of the thunks under evaluation, when their frames are merged or cannot return.
#include <gtest/gtest.h>

#include "code/loader.h"
#include "machine/joint.h"
#include "unit/codegen/compile_text.h"

namespace lazuli::codegen {
namespace {

using machine::Outcome;

class Frames : public testing::Test {
 protected:
  void begin(std::string_view text, int runs) {
    main_ = machine_.spawn(machine_.heap().allocate(code::Loader::instance().load(compile(text))));
    while (runs-- > 0) ASSERT_EQ(machine_.run(main_).kind, Outcome::Kind::Yielded);
  }

  // From the outside, where main's own thunk is.
  std::vector<Value> thunks(machine::TaskId task) {
    std::vector<Value> found;
    machine_.task(task).stack.for_each_thunk(SIZE_MAX, [&](Value each, uint32_t /*address*/) {
      found.insert(found.begin(), each);
      return true;
    });
    return found;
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

constexpr std::string_view kChain = R"(
  (def main (\ (u) (down 40)))
  (def down (\ (n#) (case n# z# (0 (sum (upto 1 10000))) (_ (case (Sub n# 1) m# (_ (id (down m#)))))))))";

TEST_F(Frames, WhatOthersWereMergedIntoCannotBeDetached) {
  begin(kChain, 200);
  const std::vector<Value> left = thunks(main_);
  ASSERT_EQ(left.size(), 4);  // The last is the rest of the list that is being summed.
  EXPECT_FALSE(machine::is_joint(left[0]));
  EXPECT_TRUE(machine::is_joint(left[1]));
  EXPECT_FALSE(machine::is_joint(left[2]));
  EXPECT_FALSE(machine_.detach(main_, left[1]));
  EXPECT_EQ(finish(main_).value, Value::small_word(50'005'000));
}

TEST_F(Frames, AJointStaysOneWhenItMovesToAnotherTask) {
  begin(kChain, 200);
  const std::vector<Value> left = thunks(main_);
  machine_.watch(left.at(1), 42);
  const auto detached = machine_.detach(main_, left[0]);
  ASSERT_TRUE(detached);
  EXPECT_TRUE(machine::is_joint(left[1]));
  machine_.resolve(left[0], left[1]);
  EXPECT_EQ(finish(main_).kind, Outcome::Kind::Blocked);
  EXPECT_EQ(finish(detached->task).kind, Outcome::Kind::Finished);
  EXPECT_EQ(finish(main_).value, Value::small_word(50'005'000));
}

TEST_F(Frames, AThunkThatCannotReturnIsStillOnItsStack) {
  for (const char* body : {
           "(case (forever 0) x)",
           "(let next (forever 0) (case next x))",
           "(letrec ((go (\\ (n#) (case (Add n# 1) m# (_ (go m#)))))) (go 0))",
       }) {
    begin(fmt::format(R"((def forever (\ (n#) (case (Add n# 1) m# (_ (forever m#)))))
                         (def main (\ (u) (let bad {} (add bad bad)))))",
                      body),
          3);
    const std::vector<Value> found = thunks(main_);
    ASSERT_GE(found.size(), 2) << body;
    EXPECT_EQ(found.size(), std::string_view(body).starts_with("(let next") ? 3 : 2) << body;
    EXPECT_TRUE(machine_.detach(main_, found[1])) << body;
  }
}

}  // namespace
}  // namespace lazuli::codegen
