#include "machine/side_turn.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <vector>

#include "machine/side_work.h"

namespace lazuli::machine {
namespace {

// No two of these fit.
constexpr SideTurn::Request kLarge{.bytes = 60, .room_bytes = 100, .patience = 10ms};

std::string never() {
  for (;;) pause();
}

TEST(SideTurn, TurnsAreBoundedInNumberAndInBytes) {
  std::vector<std::unique_ptr<SideTurn>> turns;
  const auto count_of = [&](size_t bytes) {
    turns.clear();
    for (size_t tries = 0; tries < 10 * SideTurn::most_at_once(2); ++tries) {
      if (auto turn = SideTurn::take({.bytes = bytes, .room_bytes = 100, .evaluators = 2}, 0ms))
        turns.push_back(std::move(turn));
    }
    return turns.size();
  };
  EXPECT_EQ(count_of(1), SideTurn::most_at_once(2));
  EXPECT_EQ(count_of(40), 2);
  EXPECT_EQ(count_of(1000), 1);
}

TEST(SideTurn, NeitherNeededNorSmallWorkWaitsForLargeWorkThatIsNotNeeded) {
  const auto take = [](size_t bytes, bool is_needed) {
    return SideTurn::take({.bytes = bytes, .room_bytes = 100, .evaluators = 2, .is_needed = is_needed}, 0ms);
  };
  std::vector<std::unique_ptr<SideTurn>> guesses;
  for (const size_t bytes : {1000, 1}) {
    while (auto turn = take(bytes, false)) guesses.push_back(std::move(turn));
  }
  EXPECT_GT(guesses.size(), 1);
  const auto large = take(1000, true);
  EXPECT_NE(large, nullptr);
  EXPECT_EQ(take(1000, true), nullptr);
  EXPECT_NE(take(1, true), nullptr);
}

TEST(SideTurn, WorkThatNobodyLooksForGivesWay) {
  const auto work = SideWork::in_process(never, SideTurn::take(kLarge, 0ms));
  EXPECT_EQ(SideTurn::take(kLarge, 6ms), nullptr);
  EXPECT_NE(SideTurn::take(kLarge, 6ms), nullptr);
  EXPECT_EQ(work->wait(1ms), std::nullopt);
  EXPECT_TRUE(work->has_lost_turn());
  EXPECT_FALSE(work->has_died());
}

TEST(SideTurn, OnlyWorkThatIsNotNeededGivesWayToNeededWork) {
  const auto work = SideWork::in_process(never, SideTurn::take(kLarge, 0ms));
  for (const bool is_needed : {true, true, true, false}) {
    work->wait(0ms, is_needed);
    EXPECT_EQ(SideTurn::take(kLarge, 6ms), nullptr);
  }
  work->wait(0ms, /*is_needed=*/false);
  EXPECT_NE(SideTurn::take(kLarge, 6ms), nullptr);
}

TEST(SideWork, AProcessEndsWithItsObjectThoughAnotherChildHasItsPipe) {
  auto work = SideWork::in_process(never);
  const pid_t writer = fork();
  ASSERT_GE(writer, 0);
  if (writer == 0) _exit(static_cast<int>(sleep(60)));
  work.reset();
  ASSERT_EQ(waitpid(writer, nullptr, WNOHANG), 0);
  kill(writer, SIGKILL);
  waitpid(writer, nullptr, 0);
}

}  // namespace
}  // namespace lazuli::machine
