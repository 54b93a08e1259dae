#include "table/mailbox.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "table/spares.h"
#include "unit/table/samples.h"

namespace lazuli::table {
namespace {

constexpr size_t kAmple = size_t{1} << 30;
constexpr uint64_t kMixedShapes = 16;

Letter letter_from(Origin origin, Stretch stretch = {}) {
  const Block block = block_of(random_samples(kMixedShapes, 50, origin.source));
  Letter letter;
  add_piece(letter, origin, stretch, Entries(block).within(stretch));
  return letter;
}

TEST(Mailbox, GivesPiecesInTheOrderOfTheirSourcesOnceAllHaveCome) {
  Mailbox mailbox(kAmple);
  const Claim claim{7, {}, 3};
  for (const uint32_t source : {2, 0, 2}) mailbox.receive(letter_from({7, source}));
  mailbox.receive(letter_from({8, 1}));
  EXPECT_EQ(mailbox.count(claim), 2);
  EXPECT_EQ(mailbox.find(claim), nullptr);
  mailbox.receive(letter_from({7, 1}));
  const Mailbox::Pieces pieces = mailbox.find(claim);
  ASSERT_NE(pieces, nullptr);
  for (uint32_t source = 0; source < 3; ++source)
    EXPECT_EQ(samples_of(pieces->at(source).entries),
              samples_of(Entries(block_of(random_samples(kMixedShapes, 50, source)))));
}

TEST(Mailbox, HasNothingForAZoneThatItsPiecesDoNotCover) {
  Mailbox mailbox(kAmple);
  mailbox.receive(letter_from({7}, Zone{3}.stretch()));
  EXPECT_NE(mailbox.find({7, {6}, 1}), nullptr);
  EXPECT_EQ(mailbox.find({7, {2}, 1}), nullptr);
  EXPECT_EQ(mailbox.find({7, {1}, 1}), nullptr);
}

TEST(Mailbox, KeepsNothingOfAClosedExchange) {
  Mailbox mailbox(kAmple);
  mailbox.receive(letter_from({7, 0}));
  mailbox.close(7);
  mailbox.receive(letter_from({7, 1}));
  EXPECT_EQ(mailbox.bytes(), 0);
  EXPECT_EQ(mailbox.count({7, {}, 2}), std::nullopt);
}

TEST(Mailbox, DropsTheIdlestExchangeAtItsLimit) {
  Mailbox mailbox(letter_from({}).size() * sizeof(Word) * 5 / 2);
  for (const uint64_t exchange : {1, 2}) mailbox.receive(letter_from({exchange}));
  EXPECT_EQ(mailbox.count({1, {}, 1}), 1);
  mailbox.receive(letter_from({3}));
  EXPECT_NE(mailbox.find({1, {}, 1}), nullptr);
  EXPECT_EQ(mailbox.find({2, {}, 1}), nullptr);
}

// Under the sanitizers, this shows that no entry lies outside the letter.
TEST(Mailbox, RefusesADamagedLetterOrStaysInsideIt) {
  const Letter whole = letter_from({7});
  size_t refused = 0;
  for (size_t at = 4; at < whole.size(); ++at) {
    for (const Word damage : {Word{1}, Word{1} << 31, Word{1} << 33, Word{1} << 63, ~Word{0}}) {
      Letter letter = whole;
      letter[at] ^= damage;
      Mailbox mailbox(kAmple);
      try {
        mailbox.receive(letter);
        ASSERT_LE(samples_of(mailbox.find({7, {}, 1})->front().entries).size(), whole.size());
      } catch (const Error&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 100);
  EXPECT_THROW(Mailbox(kAmple).receive({whole.begin(), whole.end() - 1}), Error);
}

TEST(Spares, DropsTheOldestExchangeAtItsLimit) {
  const Letter letter = letter_from({});
  Spares spares(letter.size() * sizeof(Word) * 5 / 2);
  for (const uint64_t exchange : {1, 2, 3}) spares.keep(exchange, {4}, letter);
  EXPECT_TRUE(spares.find(1, {4}).empty());
  EXPECT_TRUE(spares.find(2, {5}).empty());
  EXPECT_EQ(spares.find(2, {4}), letter);
  spares.forget(2);
  spares.forget(3);
  EXPECT_EQ(spares.bytes(), 0);
}

}  // namespace
}  // namespace lazuli::table
