#include "table/kernels.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "table/letter.h"
#include "unit/table/samples.h"

namespace lazuli::table {
namespace {

constexpr uint64_t kSeeds = 20;
constexpr std::array<size_t, 6> kCounts{0, 1, 2, 13, 100, 3000};

Samples in_order(Samples samples) {
  std::ranges::stable_sort(samples, {}, &Sample::key);
  return samples;
}

TEST(Kernels, SortKeepsTheOrderOfOneKeysEntries) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    for (const size_t count : kCounts) {
      const Samples samples = random_samples(seed, count);
      ASSERT_EQ(samples_of(Entries::checked(block_of(samples))), in_order(samples)) << seed << " " << count;
    }
  }
}

TEST(Kernels, SortCanKeepOnlyTheFirstEntryOfEachKey) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Samples samples = random_samples(seed, 500);
    Samples expected = in_order(samples);
    expected.erase(std::ranges::unique(expected, {}, &Sample::key).begin(), expected.end());
    ASSERT_EQ(samples_of(Entries(block_of(samples, Repeats::kDrop))), expected) << seed;
  }
}

TEST(Kernels, ABlocksBytesDoNotDependOnHowItsEntriesCame) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    for (const size_t count : kCounts) {
      for (const size_t parts : {1, 2, 5}) {
        Samples all;
        std::vector<Block> blocks;
        for (size_t part = 0; part < parts; ++part) {
          const Samples samples =
              random_samples(seed + (count == 13 ? 4 * part : 0), count / (part + 1), part);
          all.insert(all.end(), samples.begin(), samples.end());
          blocks.push_back(block_of(samples));
        }
        const std::vector<Entries> pieces(blocks.begin(), blocks.end());
        ASSERT_EQ(block_from([&](Allocate room) { unite(pieces, Repeats::kKeep, room); }), block_of(all))
            << seed << " " << count << " " << parts;
        if (parts != 2) continue;
        ASSERT_EQ(block_from([&](Allocate room) { merge(std::span(pieces).first<2>(), room); }),
                  block_of(all))
            << seed << " " << count;
      }
    }
  }
}

TEST(Kernels, UniteCanKeepOneOfEachHash) {
  for (const size_t count : kCounts) {
    std::set<Word> expected;
    std::vector<Block> blocks;
    for (const Word step : {Word{1}, ~Word{0}, Word{1} << 40, Word{3}, Word{1} << 41}) {
      std::vector<Word> hashes;
      for (Word i = 0; i < count; ++i) hashes.push_back(i * step);
      expected.insert(hashes.begin(), hashes.end());
      const Entries dealt = deal({hashes, Layout::kHashes}, 3);
      std::string copy;
      dealt.append_to(copy);
      blocks.emplace_back(words_of(copy).begin(), words_of(copy).end());
    }
    const std::vector<Entries> pieces(blocks.begin(), blocks.end());
    const Block united = block_from([&](Allocate room) { unite(pieces, Repeats::kDrop, room); });
    ASSERT_TRUE(std::ranges::equal(Entries::checked(united).hashes(), expected)) << count;
  }
}

TEST(Kernels, SubtractGoesByKeysAlone) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    for (const size_t count : kCounts) {
      const Samples dense = random_samples(seed, 20000, 1);
      const Samples unlike = random_samples(seed + 4, count, 2);
      Samples samples = random_samples(seed, count);
      for (size_t i = 0; i < count; i += 3) samples[i].key = dense[i].key;
      const std::array blocks{block_of(samples), block_of(dense), block_of(unlike)};
      const std::vector<Entries> views(blocks.begin(), blocks.end());
      std::set<std::vector<Word>> keys;
      for (const Samples* other : {&dense, &unlike})
        for (const Sample& sample : *other) keys.insert(sample.key);
      std::erase_if(samples, [&](const Sample& sample) { return keys.contains(sample.key); });
      std::array<Subtrahend, 2> others{{{blocks[1]}, {blocks[2]}}};
      const auto difference = [&](Allocate room) {
        subtract(views[0], others.size(), [&](size_t i) { return others[i]; }, room);
      };
      ASSERT_EQ(block_from(difference), block_of(samples)) << seed << " " << count;
      std::array<Block, 2> sieves;
      for (size_t i = 0; i < others.size(); ++i)
        others[i].sieve = sieves[i] = block_from([&](Allocate room) { make_sieve(views[i + 1], room); });
      ASSERT_FALSE(sieves[0].empty());
      ASSERT_EQ(block_from(difference), block_of(samples)) << "with sieves " << seed << " " << count;
    }
  }
}

TEST(Kernels, EachZoneOfDealtEntriesCanBeFound) {
  constexpr int kDepth = 4;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    const Samples samples = random_samples(seed, 700);
    const std::vector<Word> draft = sized_draft(samples);
    const Entries dealt = deal({draft, Layout::kSized}, kDepth);
    for (size_t shard = 0; shard < 1 << kDepth; ++shard) {
      Samples expected = samples;
      std::erase_if(expected, [&](const Sample& sample) { return sample.key[0] >> (64 - kDepth) != shard; });
      ASSERT_EQ(samples_of(dealt.within(Zone::of_shard(kDepth, shard).stretch())), expected) << seed;
    }
  }
}

}  // namespace
}  // namespace lazuli::table
