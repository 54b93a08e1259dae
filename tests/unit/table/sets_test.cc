#include "table/sets.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/table/samples.h"

namespace lazuli::table {
namespace {

std::vector<Word> random_hashes(uint64_t spread, size_t count, uint64_t salt) {
  std::vector<Word> hashes;
  for (const Sample& sample : random_samples(spread, count, salt)) hashes.push_back(sample.key[0]);
  return hashes;
}

TEST(Sets, AreSortedHoweverTheirHashesAreSpread) {
  for (uint64_t spread = 0; spread < 4; ++spread) {
    for (const size_t count : {0, 1, 2, 30, 5000}) {
      std::vector<Word> first = random_hashes(spread, count, 1);
      const std::vector<Word> second = random_hashes(spread, count / 2, 2);
      // No sample of the piece sees this one.
      if (count == 5000) first[1] = ~Word{0} - 9;
      std::set<Word> expected(first.begin(), first.end());
      expected.insert(second.begin(), second.end());
      std::vector<Word> room(first.size() + second.size());
      std::vector<Word> spare_room(room.size());
      const std::array pieces{Entries(), Entries::without_tails(first), Entries::without_tails(second)};
      EXPECT_TRUE(std::ranges::equal(sort_distinct(pieces, room.data(), spare_room.data()), expected))
          << spread << " " << count;
    }
  }
}

TEST(Sets, MarkEveryRepeatOfACommonHashAndUnmarkNone) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<Word> ours(random() % 40);
    std::set<Word> theirs;
    const auto draw = [&] { return random() % 32 << 59; };
    std::ranges::generate(ours, draw);
    std::ranges::sort(ours);
    for (size_t left = random() % 40; left > 0; --left) theirs.insert(draw());
    std::vector<uint8_t> marks(ours.size());
    std::vector<uint8_t> expected(ours.size());
    for (size_t i = 0; i < ours.size(); ++i) {
      marks[i] = random() % 8 == 0 ? 1 : 0;
      expected[i] = theirs.contains(ours[i]) ? 1 : marks[i];
    }
    mark_common(ours, std::vector(theirs.begin(), theirs.end()), marks.data());
    ASSERT_EQ(marks, expected) << trial;
  }
}

}  // namespace
}  // namespace lazuli::table
