#include "table/packed.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/error.h"
#include "table/runs.h"
#include "unit/table/samples.h"

namespace lazuli::table {
namespace {

// Of each way that random_samples() has to spread them.
std::vector<Word> rising_hashes(uint64_t spread, size_t count, uint64_t salt = 0) {
  std::vector<Word> hashes;
  for (const Sample& sample : random_samples(spread, count, salt)) hashes.push_back(sample.key[0]);
  std::ranges::sort(hashes);
  hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
  return hashes;
}

Block packed(std::span<const Word> hashes) {
  return block_from([&](Allocate room) { Packed::write(hashes, room); });
}

void for_each_set(const std::function<void(const std::vector<Word>&, const Block&)>& check) {
  for (uint64_t spread = 0; spread < 4; ++spread) {
    for (const size_t count : {1, 2, 17, 300, 5000, 65536}) {
      SCOPED_TRACE(std::to_string(spread) + " " + std::to_string(count));
      const std::vector<Word> hashes = rising_hashes(spread, count);
      check(hashes, packed(hashes));
    }
  }
}

TEST(Packed, UnpacksToWhatWasPacked) {
  for_each_set([](const std::vector<Word>& hashes, const Block& block) {
    check_run(block);
    ASSERT_TRUE(std::ranges::equal(unpacked(block).hashes(), hashes));
  });
}

TEST(Packed, HasItsHashesAndNotTheirNeighbours) {
  for_each_set([](const std::vector<Word>& hashes, const Block& block) {
    const Packed set(block);
    for (const Word hash : hashes) {
      for (const Word near : {hash, hash + 1, hash - 1, hash ^ Word{1} << 47, hash ^ Word{1} << 57}) {
        if (!set.extent().covers({near, near})) continue;
        ASSERT_EQ(set.has(set.bucket_of(near), near), std::ranges::binary_search(hashes, near)) << near;
      }
    }
  });
}

TEST(Packed, UnpacksAnyStretchByItself) {
  for_each_set([](const std::vector<Word>& hashes, const Block& block) {
    std::mt19937_64 random(hashes.size());
    for (int trial = 0; trial < 50; ++trial) {
      const auto end = [&] {
        return trial % 5 == 0 ? random() : hashes[random() % hashes.size()] + random() % 3 - 1;
      };
      const auto [first, last] = std::minmax({end(), end()});
      const Packed::Slice slice = Packed(block).within({first, last});
      std::vector<Word> found(slice.size);
      Packed(block).unpack(slice, found.data());
      ASSERT_EQ(found,
                std::vector(std::ranges::lower_bound(hashes, first), std::ranges::upper_bound(hashes, last)));
    }
  });
}

TEST(Packed, TakesThreeBitsAndAHalfMoreThanTheGapsBetweenItsHashes) {
  for (const int gap_bits : {4, 29, 48}) {
    std::mt19937_64 random(gap_bits);
    std::vector<Word> hashes(kMaxBlockWeight);
    for (Word last = 0; Word & hash : hashes) hash = last += 1 + random() % ((Word{2} << gap_bits) * 9 / 10);
    EXPECT_LT(64.0 * packed(hashes).size() / hashes.size(), gap_bits + 3.5) << gap_bits;
  }
}

TEST(Packed, IsSubtractedAsItsHashesAre) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Samples samples = random_samples(seed, 3000);
    if (seed >= 20) samples.resize(200);  // So few are looked up, and more are merged with the other.
    const Block block = block_of(samples);
    const std::vector<Word> hashes = rising_hashes(seed % 4, 3000, 1);
    std::erase_if(samples, [&](const Sample& sample) {
      return sample.key.size() == 1 && std::ranges::binary_search(hashes, sample.key[0]);
    });
    const Block other = packed(hashes);
    for (const Block& sieve :
         {Block(), block_from([&](Allocate room) { make_sieve(unpacked(other), room); })}) {
      const auto difference = [&](Allocate room) {
        subtract(Entries(block), 1, [&](size_t) { return Subtrahend{other, sieve}; }, room);
      };
      ASSERT_EQ(block_from(difference), block_of(samples)) << seed;
    }
  }
}

// Under the sanitizers, this shows that nothing outside the block is read.
TEST(Packed, IsRefusedWhenDamagedUnlessItIsAnotherSet) {
  const Block whole = packed(rising_hashes(0, 300));
  size_t refused = 0;
  for (size_t at = 0; at < whole.size(); ++at) {
    for (const Word damage : {Word{1}, Word{1} << 31, Word{1} << 63, ~Word{0}}) {
      Block block = whole;
      block[at] ^= damage;
      try {
        check_run(block);
        ASSERT_EQ(packed(unpacked(block).hashes()), block);
      } catch (const Error&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 60);
}

}  // namespace
}  // namespace lazuli::table
