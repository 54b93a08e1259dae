#include "table/mailbox.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "base/error.h"
#include "table/spares.h"
#include "unit/table/samples.h"

namespace lazuli::table {
namespace {

constexpr size_t kAmple = size_t{1} << 30;
constexpr uint64_t kMixedShapes = 16;

Block block_numbered(uint32_t number) { return block_of(random_samples(kMixedShapes, 50, number)); }

Letter letter_from(Origin origin, Stretch stretch = {}) {
  const Block block = block_numbered(origin.block);
  Letter letter;
  add_piece(letter, {origin, stretch, Entries(block).within(stretch)});
  return letter;
}

void deliver(Mailbox& mailbox, const Letter& letter) {
  mailbox.add(letter, [](uint64_t, size_t) {});
}

Samples posted_to(Zone zone, uint32_t blocks) {
  Samples all;
  for (uint32_t number = 0; number < blocks; ++number) {
    const Block block = block_numbered(number);
    std::ranges::copy(samples_of(Entries(block).within(zone.stretch())), std::back_inserter(all));
  }
  return all;
}

std::optional<Samples> found_for(Mailbox& mailbox, const Claim& claim) {
  const std::shared_ptr<const Bin::Contents> mail = mailbox.find(claim);
  if (!mail) return std::nullopt;
  Samples all;
  for (const Entries& piece : mail->pieces)
    std::ranges::copy(samples_of(piece.within(claim.zone.stretch())), std::back_inserter(all));
  return all;
}

TEST(Mailbox, GivesPiecesInTheOrderOfTheirSourcesOnceAllHaveCome) {
  Mailbox mailbox(kAmple);
  const Claim claim{7, {5}, 3};
  for (const uint32_t number : {2, 0, 2}) deliver(mailbox, letter_from({7, 4 + number, number}));
  deliver(mailbox, letter_from({8, 5, 1}));
  EXPECT_EQ(mailbox.count(claim), 2);
  EXPECT_EQ(mailbox.find(claim), nullptr);
  deliver(mailbox, letter_from({7, 5, 1}));
  for (const uint64_t zone : {4, 5, 6, 7})
    EXPECT_EQ(found_for(mailbox, {7, {zone}, 3}), posted_to({zone}, 3));
}

TEST(Mailbox, HasNothingForAZoneThatItsPiecesDoNotCover) {
  Mailbox mailbox(kAmple);
  deliver(mailbox, letter_from({7, 2}, Zone{3}.stretch()));
  EXPECT_EQ(found_for(mailbox, {7, {6}, 1}), posted_to({6}, 1));
  EXPECT_EQ(mailbox.find({7, {2}, 1}), nullptr);
  EXPECT_EQ(mailbox.find({7, {1}, 1}), nullptr);
}

TEST(Mailbox, FreesAShardsMailOnceAllOfItsZonesHaveFinished) {
  Mailbox mailbox(kAmple);
  deliver(mailbox, letter_from({7, 2}, Zone{3}.stretch()));
  mailbox.finish({7, {6}, 1});
  EXPECT_EQ(found_for(mailbox, {7, {7}, 1}), posted_to({7}, 1));
  mailbox.finish({7, {7}, 1});
  EXPECT_EQ(mailbox.bytes(), 0);
  EXPECT_EQ(mailbox.find({7, {7}, 1}), nullptr);
}

TEST(Mailbox, GivesTheBlocksOfASpareAsTheyWere) {
  Mailbox mailbox(kAmple);
  const std::array blocks{block_numbered(0), block_numbered(1)};
  Letter spare;
  for (const Block& block : blocks) add_run(spare, block);
  EXPECT_EQ(mailbox.find({8, {}, 1}), nullptr);
  EXPECT_THROW(mailbox.add_spare(8, {}, std::string_view(spare).substr(0, spare.size() - sizeof(Word))),
               Error);
  mailbox.add_spare(8, {}, spare);
  EXPECT_TRUE(std::ranges::equal(mailbox.find({8, {}, 1})->runs, blocks, std::ranges::equal));
}

TEST(Mailbox, KeepsNothingOfAClosedExchange) {
  Mailbox mailbox(kAmple);
  deliver(mailbox, letter_from({7, 2}));
  mailbox.close(7);
  deliver(mailbox, letter_from({7, 3}));
  EXPECT_EQ(mailbox.bytes(), 0);
  EXPECT_EQ(mailbox.count({7, {}, 2}), std::nullopt);
}

TEST(Mailbox, DropsTheIdlestExchangeAtItsLimit) {
  Mailbox mailbox(letter_from({}).size() * 5 / 2);
  for (const uint64_t exchange : {1, 2}) deliver(mailbox, letter_from({exchange}));
  EXPECT_EQ(mailbox.count({1, {}, 1}), 1);
  deliver(mailbox, letter_from({3}));
  EXPECT_NE(mailbox.find({1, {}, 1}), nullptr);
  EXPECT_EQ(mailbox.find({2, {}, 1}), nullptr);
}

// Under the sanitizers, this shows that no entry lies outside the letter.
TEST(Mailbox, RefusesADamagedLetterOrStaysInsideIt) {
  const Letter whole = letter_from({7});
  size_t refused = 0;
  for (size_t at = 0; at < words_of(whole).size(); ++at) {
    for (const Word damage : {Word{1}, Word{1} << 31, Word{1} << 33, Word{1} << 63, ~Word{0}}) {
      std::vector<Word> words(words_of(whole).begin(), words_of(whole).end());
      words[at] ^= damage;
      Letter letter;
      append_words(letter, words);
      Mailbox mailbox(kAmple);
      try {
        deliver(mailbox, letter);
        ASSERT_LE(found_for(mailbox, {7, {}, 1}).value_or(Samples()).size(), words.size());
      } catch (const Error&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 100);
  EXPECT_THROW(read_pieces(whole.substr(0, whole.size() - sizeof(Word)), [](const Piece&) {}), Error);
}

// Each block has a third of its hashes twice, and some of the block before.
std::vector<Word> set_numbered(uint32_t number, size_t count) {
  std::vector<Word> hashes;
  for (Word i = 0; i < count; ++i) hashes.push_back((number * count / 2 + i * 3 / 4) * 0x9e3779b97f4a7c15);
  return hashes;
}

Letter set_from(Origin origin, Stretch stretch, size_t count) {
  const Entries dealt =
      deal({set_numbered(origin.block, count), Layout::kHashes}, set_depth({origin.source}));
  Letter letter;
  add_piece(letter, {origin, stretch, dealt.within(stretch), /*is_of_set=*/true});
  return letter;
}

std::set<Word> set_found_for(Mailbox& mailbox, const Claim& claim) {
  std::set<Word> found;
  if (const std::shared_ptr<const Bin::Contents> mail = mailbox.find(claim))
    for (const Run run : mail->runs)
      std::ranges::copy(unpacked(run).within(claim.zone.stretch()).hashes(),
                        std::inserter(found, found.end()));
  return found;
}

TEST(Mailbox, GivesEachShardTheHashesOfASet) {
  constexpr uint32_t kBlocks = 6;
  for (const auto& [depth, count] : {std::pair(1, 60000), {5, 0}, {8, 3000}, {13, 20000}}) {
    Mailbox mailbox(kAmple);
    const Zone zone = Zone::of_shard(depth, (size_t{1} << depth) - 1);
    std::set<Word> expected;
    for (uint32_t number = 0; number < kBlocks; ++number) {
      deliver(mailbox, set_from({7, static_cast<uint32_t>(zone.number), number}, Zone{3}.stretch(), count));
      for (const Word hash : set_numbered(number, count))
        if (hash >= zone.stretch().first) expected.insert(hash);
    }
    EXPECT_EQ(set_found_for(mailbox, {7, zone, kBlocks}), expected) << depth;
  }
}

TEST(Mailbox, PacksASetAsItComes) {
  constexpr uint32_t kBlocks = 40;
  constexpr size_t kCount = 50000;
  Mailbox mailbox(kAmple);
  for (uint32_t number = 0; number < kBlocks; ++number) {
    const Letter letter = set_from({7, 2, number}, {}, kCount);
    EXPECT_LT(letter.size(), 7.05 * kCount);
    deliver(mailbox, letter);
  }
  EXPECT_LT(mailbox.bytes(), 5 * kBlocks * kCount);
}

TEST(Mailbox, RefusesADamagedSetOrStaysInsideIt) {
  const Letter whole = set_from({7, 300}, Zone{40}.stretch(), 3000);
  size_t refused = 0;
  for (size_t at = 0; at < whole.size(); ++at) {
    for (const char damage : {'\x01', '\x80', '\xff'}) {
      Letter letter = whole;
      letter[at] = static_cast<char>(letter[at] ^ damage);
      try {
        read_pieces(letter, [](const Piece& piece) { ASSERT_LE(piece.entries.size(), 3000); });
      } catch (const Error&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 30);
}

TEST(Mailbox, FilesALetterOfManyShardsFromSeveralThreads) {
  constexpr int kDepth = 10;
  constexpr uint32_t kLetters = 4;
  constexpr uint32_t kPiecesEach = 6;
  Mailbox mailbox(kAmple);
  std::set<Word> posted;
  std::vector<Letter> letters(kLetters);
  for (uint32_t number = 0; number < kLetters * kPiecesEach; ++number) {
    const std::vector<Word> hashes = set_numbered(number, 3000);
    posted.insert(hashes.begin(), hashes.end());
    const Entries dealt = deal({hashes, Layout::kHashes}, kDepth);
    for (const uint64_t exchange : {7, number % 3 == 0 ? 8 : 7})
      add_piece(letters[number % kLetters], {{exchange, (1 << kDepth) + number}, {}, dealt, true});
  }
  std::vector<std::thread> threads;
  for (const Letter& letter : letters) threads.emplace_back([&] { deliver(mailbox, letter); });
  for (std::thread& thread : threads) thread.join();
  EXPECT_EQ(mailbox.count({8, {}, 0}), kLetters * kPiecesEach / 3);
  std::vector<Word> found;
  for (size_t shard = 0; shard < 1 << kDepth; ++shard)
    for (const table::Run run :
         mailbox.find({7, Zone::of_shard(kDepth, shard), kLetters * kPiecesEach})->runs)
      std::ranges::copy(unpacked(run).hashes(), std::back_inserter(found));
  EXPECT_TRUE(std::ranges::equal(found, posted));
}

TEST(Spares, AreFoundOnlyWithAllOfTheirParts) {
  Spares spares(1 << 20);
  EXPECT_FALSE(spares.keep(1, {{4}}, "--first ", {0, 3, 2}));
  EXPECT_TRUE(spares.keep(1, {{4}}, "--third", {2, 3, 2}));
  EXPECT_EQ(spares.find(1, {{4}}), "");
  for (size_t number = 0; const char* part : {"--first ", "--second ", "--third"})
    spares.keep(1, {{4}}, part, {number++, 3, 2});
  EXPECT_EQ(spares.find(1, {{4}}), "first second third");
}

TEST(Spares, DropsTheOldestExchangeAtItsLimit) {
  const Letter letter = letter_from({});
  Spares spares(letter.size() * 5 / 2);
  for (const uint64_t exchange : {1, 2, 3}) spares.keep(exchange, {{4}}, letter, {});
  EXPECT_TRUE(spares.find(1, {{4}}).empty());
  EXPECT_TRUE(spares.find(2, {{5}}).empty());
  EXPECT_EQ(spares.find(2, {{4}}), letter);
  spares.forget(2);
  spares.forget(3);
  EXPECT_EQ(spares.bytes(), 0);
}

class OnDisk : public testing::Test {
 protected:
  static constexpr uint32_t kBlocks = 100;
  static constexpr size_t kLimitBytes = 32 << 10;
  static constexpr size_t kDiskBytes = 4 << 20;

  Descriptor emptied_file() {
    LAZULI_CHECK(ftruncate(file_.get(), 0) == 0 && ftruncate(file_.get(), kDiskBytes) == 0);
    return Descriptor(dup(file_.get()));
  }
  void post(uint64_t exchange, uint32_t blocks) {
    for (uint32_t number = blocks; number-- > 0;) deliver(mailbox_, letter_from({exchange, 16, number}));
  }

  Descriptor file_{memfd_create("disk", 0)};
  Disk disk_{emptied_file()};
  Mailbox mailbox_{kLimitBytes, &disk_};
  Spares spares_{kLimitBytes, &disk_};
};

TEST_F(OnDisk, MailBeyondTheLimitIsKept) {
  post(7, kBlocks);
  EXPECT_LE(mailbox_.bytes(), kLimitBytes);
  EXPECT_EQ(found_for(mailbox_, {7, {16}, kBlocks}), posted_to({16}, kBlocks));
  mailbox_.shed();
  EXPECT_EQ(mailbox_.bytes(), 0);
  EXPECT_EQ(found_for(mailbox_, {7, {17}, kBlocks}), posted_to({17}, kBlocks));
  mailbox_.close(7);
  EXPECT_EQ(disk_.room_bytes(), kDiskBytes);
}

TEST_F(OnDisk, AShardsMailIsNotReadBackBeyondTheLimit) {
  for (uint32_t number = 0; number < kBlocks; ++number) deliver(mailbox_, letter_from({7, 1, number}));
  EXPECT_EQ(mailbox_.count({7, {}, kBlocks}), kBlocks);
  EXPECT_EQ(mailbox_.find({7, {}, kBlocks}), nullptr);
}

TEST_F(OnDisk, MailThatFillsTheDiskIsDropped) {
  post(7, 40 * kBlocks);
  EXPECT_EQ(mailbox_.count({7, {2}, 40 * kBlocks}), std::nullopt);
  EXPECT_EQ(disk_.room_bytes(), kDiskBytes);
}

TEST_F(OnDisk, SparesBeyondTheLimitAreKept) {
  for (uint32_t number = 0; number < kBlocks; ++number)
    spares_.keep(number, {{4}}, letter_from({0, 4, number}), {});
  EXPECT_LE(spares_.bytes(), kLimitBytes);
  for (uint32_t number = 0; number < kBlocks; ++number)
    EXPECT_EQ(spares_.find(number, {{4}}), letter_from({0, 4, number}));
}

TEST_F(OnDisk, TheOldestSparesLeaveHalfOfItFree) {
  const Letter letter(kDiskBytes / 16, 'x');
  for (uint32_t number = 0; number < kBlocks; ++number) spares_.keep(number, {{4}}, letter, {});
  spares_.shed();
  EXPECT_GE(disk_.room_bytes(), kDiskBytes / 2);
  EXPECT_TRUE(spares_.find(0, {{4}}).empty());
  EXPECT_TRUE(spares_.find(kBlocks - 1, {{4}}) == letter);
}

TEST_F(OnDisk, WhatIsDamagedCountsAsMissing) {
  post(7, kBlocks);
  spares_.keep(7, {{4}}, letter_from({}), {});
  spares_.shed();
  emptied_file();
  EXPECT_EQ(mailbox_.find({7, {16}, kBlocks}), nullptr);
  EXPECT_TRUE(spares_.find(7, {{4}}).empty());
}

}  // namespace
}  // namespace lazuli::table
