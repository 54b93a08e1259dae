#include "replica/pulse.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace lazuli::replica {
namespace {

constexpr Duration kLeastStop = 2s;

TEST(Pulse, ACallerThatWasBlockedHasNotStopped) {
  Pulse pulse(kLeastStop);
  const Time before = unadjusted_now();
  std::this_thread::sleep_for(kLeastStop + 100ms);
  EXPECT_FALSE(pulse.has_stopped_since(before));
}

bool finds_its_own_stop_once() {
  Pulse pulse(kLeastStop);
  const Time before = unadjusted_now();
  return raise(SIGSTOP) == 0 && pulse.has_stopped_since(before) && !pulse.has_stopped_since(unadjusted_now());
}

TEST(Pulse, AStopOfTheWholeProcessShowsAtOnce) {
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) _exit(finds_its_own_stop_once() ? 0 : 1);
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, WUNTRACED), child);
  std::this_thread::sleep_for(kLeastStop + 100ms);
  ASSERT_EQ(kill(child, SIGCONT), 0);
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace lazuli::replica
