// A Bloom filter of one block's hashes, of a byte for each. It refuses 24 in 25 of the hashes that the block
// lacks, and reads one word to do so.
//
// Two words give a scale, which spreads the block's range evenly over the other words.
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
    return hashes < max_block_weight() / 1024 + 2 ? 0 : kScaleWords + 1 + hashes / kHashesPerWord;
  }
  static void write(std::span<const Word> hashes, std::span<Word> words) {
    const Wide range = Wide{hashes.back() - hashes.front()} + 1;
    std::ranges::fill(words, 0);
    words[0] = hashes.front();
    words[1] = static_cast<Word>(std::min<Wide>((Wide{words.size() - kScaleWords} << 64) / range, ~Word{0}));
    const Sieve sieve(words);
    size_t last = 0;
    Word marks = 0;
    for (const Word hash : hashes) {
      const size_t index = sieve.index_of(hash);
      marks = (marks & -Word{index == last}) | marks_of(hash);
      words[kScaleWords + index] = marks;
      last = index;
    }
  }

  explicit Sieve(std::span<const Word> words)
      : first_(words[0]), scale_(words[1]), words_(&words[kScaleWords]) {}

  // For a hash within the block's range.
  [[nodiscard]] bool may_have(Word hash) const { return (~words_[index_of(hash)] & marks_of(hash)) == 0; }

 private:
  using Wide = unsigned __int128;

  static constexpr size_t kScaleWords = 2;
  static constexpr size_t kHashesPerWord = 8;
  static constexpr int kMarksPerHash = 4;
  static constexpr auto kMarks = [] {
    std::array<Word, 1024> all{};
    Word random = 1;
    for (Word& marks : all) {
      while (std::popcount(marks) < kMarksPerHash) {
        random = random * 6364136223846793005 + 1;
        marks |= Word{1} << (random >> 58);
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
  const Word* words_;
};

}  // namespace lazuli::table
