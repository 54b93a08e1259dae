#include "net/watchdog.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/processor_time.h"

namespace lazuli::net {
namespace {

constexpr Duration kPatience = 50ms;

// Another thread watches until it takes the round for a spin, or the round has computed for `most`.
bool is_taken_for_a_spin(Watchdog& watchdog, Duration most, bool is_delegated = false) {
  std::atomic<bool> is_over = false;
  std::thread watcher([&] {
    for (; !is_over && !watchdog.is_spinning(); std::this_thread::sleep_for(5ms)) watchdog.look(now());
    is_over = true;
  });
  const auto compute = [&] {
    for (const Duration end = thread_processor_time() + most; !is_over && thread_processor_time() < end;)
      continue;
    is_over = true;
  };
  if (is_delegated) {
    std::thread(compute).join();
  } else {
    compute();
  }
  watcher.join();
  const bool is_stuck = watchdog.is_spinning() && watchdog.is_stuck();
  watchdog.on_round();
  return is_stuck;
}

TEST(Watchdog, ALoopThatSpinsOrAwaitsAThreadThatDoesIsStuck) {
  for (const bool is_delegated : {false, true}) {
    Watchdog watchdog = is_delegated ? Watchdog(kPatience, getpid(), Watchdog::usual_allowance(kPatience))
                                     : Watchdog(kPatience);
    EXPECT_FALSE(is_taken_for_a_spin(watchdog, 5 * kPatience, is_delegated));
    EXPECT_TRUE(is_taken_for_a_spin(watchdog, 60s, is_delegated));
    EXPECT_FALSE(watchdog.is_stuck());
  }
}

TEST(Watchdog, WorkThatEndsIsNotTakenForASpinAgain) {
  Watchdog watchdog(kPatience);
  ASSERT_TRUE(is_taken_for_a_spin(watchdog, 60s));
  EXPECT_FALSE(is_taken_for_a_spin(watchdog, 15 * kPatience));
}

}  // namespace
}  // namespace lazuli::net
