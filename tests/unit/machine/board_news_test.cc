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

// As Lazuli.Search.Board packs them.
std::string packed(std::initializer_list<int64_t> words) {
  std::string bytes;
  for (const int64_t word : words) {
    for (int shift = 56; shift >= 0; shift -= 8)
      bytes.push_back(static_cast<char>((word ^ INT64_MIN) >> shift));
  }
  return bytes;
}

TEST(Board, ADoubtfulKeyHidesNoSolution) {
  Board board({});
  board.offer(1, packed({50, 0, 1}));
  board.offer(1, packed({40, 0, 2, -1}));
  EXPECT_EQ(board.outlook(1).best_cost, 50);
}

TEST(Board, InnerSearchesDoNotCrowdOutTheOneThatIsShown) {
  Board board({});
  board.offer(1, packed({50, 0, 1}));
  board.outlook(1);
  for (uint64_t inner = 2; inner < 10'000; ++inner) board.offer(inner, "");
  EXPECT_EQ(board.outlook(1).best_cost, 50);
}

TEST(Board, ASearchInOrderLeavesTheLastFind) {
  Board board({.is_in_order = true});
  board.offer(Board::kFinds, packed({-3, 0}));
  board.close(board.open());
  EXPECT_EQ(board.last_find().number, 3);
}

}  // namespace
}  // namespace lazuli::machine
