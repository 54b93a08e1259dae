#include <gtest/gtest.h>

#include "machine/board.h"

namespace lazuli::machine {
namespace {

constexpr size_t kMostBytes = 10'000;

void tell_all(Board& teller, Board& hearer) {
  for (int notices = 0; teller.has_news(); ++notices) {
    ASSERT_LT(notices, 100);
    const std::string news = teller.take_news(kMostBytes);
    ASSERT_LE(news.size(), kMostBytes);
    hearer.hear(news);
  }
}

TEST(BoardNews, ARestoredBoardTellsAllOfItsSearchesInNoticesThatFit) {
  const std::string key(3000, 'k');
  Board old({});
  for (uint64_t search = 1; search <= 100; ++search) old.offer(search, key);
  Board restored({});
  restored.hear(old.save());
  Board other({});
  tell_all(restored, other);
  for (uint64_t search = 1; search <= 100; ++search) EXPECT_EQ(other.offer(search, ""), key);
}

TEST(BoardNews, ASolutionThatFitsNoNoticeHoldsUpNoOtherNews) {
  Board board({});
  board.offer(1, "short");
  board.offer(2, std::string(kMostBytes, 'k'));
  Board other({});
  tell_all(board, other);
  EXPECT_EQ(other.offer(1, ""), "short");
  EXPECT_EQ(other.offer(2, ""), "");
}

}  // namespace
}  // namespace lazuli::machine
