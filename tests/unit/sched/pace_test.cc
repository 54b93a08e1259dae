// See Note [Stragglers].
#include "sched/remote/pace.h"

#include <gtest/gtest.h>

#include <thread>

#include "heap/asleep.h"
#include "heap/signal.h"

namespace lazuli::sched {
namespace {

struct SteadyClock : RealClock {
  [[nodiscard]] double speed() const override { return 1; }
};

TEST(Pace, AThreadThatGetsNoProcessorLags) {
  Pace pace;
  ASSERT_TRUE(pace.note({.wanted = 10s, .had = 500ms}, /*asleep=*/{}, SteadyClock()));
  EXPECT_GT(pace.lag(), 9s);
}

TEST(Pace, OneThatWaitsForAnotherThreadDoesNot) {
  Pace pace;
  ASSERT_TRUE(pace.note({.wanted = 20s, .had = 1s}, /*asleep=*/19s, SteadyClock()));
  EXPECT_EQ(pace.lag(), 0s);
  ASSERT_TRUE(pace.note({.wanted = 10s, .had = 500ms}, /*asleep=*/19s, SteadyClock()));
  EXPECT_GT(pace.lag(), 9s);
}

TEST(Pace, AWaitForAnotherThreadCountsAsSleep) {
  heap::Signal signal(heap::Signal::Waiter::Leader);
  const std::jthread waker([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) signal.notify();
  });
  const Duration before = heap::time_asleep();
  const Time end = now() + 1min;
  signal.await([&] { return heap::time_asleep() > before || now() > end; });
  EXPECT_GT(heap::time_asleep(), before);
}

}  // namespace
}  // namespace lazuli::sched
