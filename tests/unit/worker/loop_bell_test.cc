#include <gtest/gtest.h>
#include <pthread.h>

#include <csignal>
#include <thread>

#include "worker/shared_memory.h"

namespace lazuli::worker {
namespace {

// The loop stops its ticks only then. Otherwise each would wake a worker that has no core.
TEST(LoopBell, ASignalEndsASleepWithoutADeadline) {
  struct sigaction setting{};
  setting.sa_handler = [](int) {};
  setting.sa_flags = SA_RESTART;
  struct sigaction before{};
  ASSERT_EQ(sigaction(SIGUSR1, &setting, &before), 0);
  LoopBell bell;
  bell.begin_round();
  std::atomic<bool> is_awake = false;
  std::thread ticker([&, sleeper = pthread_self()] {
    for (int tick = 0; tick < 5000 && !is_awake; ++tick) {
      pthread_kill(sleeper, SIGUSR1);
      std::this_thread::sleep_for(2ms);
    }
    std::ignore = bell.ring();
  });
  EXPECT_FALSE(bell.sleep(kNever));
  is_awake = true;
  ticker.join();
  sigaction(SIGUSR1, &before, nullptr);
}

}  // namespace
}  // namespace lazuli::worker
