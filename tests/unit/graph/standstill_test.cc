#include <gmock/gmock.h>

#include "unit/graph/heaps.h"

namespace lazuli::graph {
namespace {

// No task runs in these heaps, so a thunk stays as it is until the test resolves it.
TEST(Standstill, IsReportedWhereTheChainOfWaitsEnds) {
  Heaps heaps(3);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle last = heaps.lend(1, 2, heaps.lend(0, 1, home.get()).get());
  heaps[0].graph.on_blocked(home.get(), true);
  heaps.pass(9s);
  EXPECT_EQ(heaps[2].graph.standstill({}), "");
  heaps.pass(4s);
  EXPECT_EQ(heaps[1].graph.standstill({}), "");
  EXPECT_THAT(heaps[2].graph.standstill({}),
              testing::EndsWith("a request from 127.0.0.1:1001 waits for a thunk that no task has entered"));

  heaps[2].machine.resolve(last.get(), Value::small_word(1));
  heaps.pass(6s);
  EXPECT_EQ(heaps[2].graph.standstill({}), "");
  EXPECT_EQ(heaps[2].graph.counters().standstills, 1);
}

TEST(Standstill, AJobThatWaitsForItsTurnDoesNotStandStill) {
  Heaps heaps(2);
  const heap::Handle home = heaps[0].keep(heaps[0].spark({}));
  const heap::Handle lent = heaps.lend(0, 1, home.get());
  heaps[0].graph.on_blocked(home.get(), true);
  for (Duration waited = 1s; waited <= 30s; waited += 1s) {
    heaps.pass(1s);
    heaps[1].graph.set_wait_for_turns(waited);
  }
  EXPECT_EQ(heaps[1].graph.counters().standstills, 0);

  for (int second = 0; second < 15; ++second) {
    heaps.pass(1s);
    heaps[1].graph.set_wait_for_turns(30s);
  }
  EXPECT_EQ(heaps[1].graph.counters().standstills, 1);
}

}  // namespace
}  // namespace lazuli::graph
