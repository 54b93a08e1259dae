// An index of one block's hashes, of a sixth of their size. Most hashes that the block lacks are refused
// without touching it, and the others are found at one place.
//
// Two words give a scale, which spreads the block's range evenly over buckets. Each bucket is a word: where
// its hashes start, in the low bits, and a Bloom filter of them in the rest.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <span>

#include "table/entries.h"

namespace lazuli::table {

class Sieve {
 public:
  // Or 0, for a block that should have none.
  static size_t words_for(size_t hashes) {
    return hashes < max_block_weight() / 1024 + 2 || hashes > kStartMask + 1
               ? 0
               : kScaleWords + 1 + hashes / kHashesPerBucket;
  }
  static void write(std::span<const Word> hashes, std::span<Word> words) {
    const Wide range = Wide{hashes.back() - hashes.front()} + 1;
    std::ranges::fill(words, 0);
    words[0] = hashes.front();
    words[1] = static_cast<Word>(std::min<Wide>((Wide{words.size() - kScaleWords} << 64) / range, ~Word{0}));
    const Sieve sieve(words);
    // Backwards, so that a bucket's first hash is the last to write it.
    size_t last = 0;
    Word marks = 0;
    for (size_t i = hashes.size(); i-- > 0;) {
      const size_t bucket = sieve.index_of(hashes[i]);
      marks = (marks & -Word{bucket == last}) | marks_of(hashes[i]);
      words[kScaleWords + bucket] = marks | i;
      last = bucket;
    }
  }

  explicit Sieve(std::span<const Word> words)
      : first_(words[0]), scale_(words[1]), buckets_(&words[kScaleWords]) {}

  // For a hash within the block's range.
  [[nodiscard]] const Word& bucket_of(Word hash) const { return buckets_[index_of(hash)]; }
  static bool may_have(Word bucket, Word hash) { return (~bucket & marks_of(hash)) == 0; }
  static size_t start_of(Word bucket) { return bucket & kStartMask; }

 private:
  using Wide = unsigned __int128;

  static constexpr size_t kScaleWords = 2;
  static constexpr size_t kHashesPerBucket = 6;
  static constexpr int kStartBits = 16;
  static constexpr Word kStartMask = (Word{1} << kStartBits) - 1;
  static constexpr int kMarksPerHash = 4;
  static constexpr auto kMarks = [] {
    std::array<Word, 1024> all{};
    Word random = 1;
    for (Word& marks : all) {
      while (std::popcount(marks) < kMarksPerHash) {
        random = random * 6364136223846793005 + 1;
        marks |= (Word{1} << (random >> 58)) & ~kStartMask;
      }
    }
    return all;
  }();

  static Word marks_of(Word hash) { return kMarks[hash % kMarks.size()]; }
  [[nodiscard]] size_t index_of(Word hash) const {
    return static_cast<size_t>(Wide{hash - first_} * scale_ >> 64);
  }

  Word first_;
  Word scale_;
  const Word* buckets_;
};

}  // namespace lazuli::table
