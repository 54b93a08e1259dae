// A block of distinct hashes without tails, in Elias and Fano's code. Each of n hashes that are spread over
// all words takes 67 - log2 n bits, and one can be looked up without unpacking the others.
//
// A hash's distance from the first is split into low bits and a *bucket*, so that there are about as many
// buckets as hashes. The block is words:
//
//   count | kPacked | 0 | first hash | last hash | starts | tallies | low bits
//
// The tallies have a 1 for each hash of a bucket, and then a 0. A start is 16 bits: the index of the first
// hash of every 16th bucket. Each of the three parts ends with a word of zeros. Equal sets have equal bytes.
#pragma once

#include <immintrin.h>

#include <bit>
#include <cstddef>
#include <span>

#include "table/bits.h"
#include "table/entries.h"

#pragma clang attribute push(__attribute__((target("avx2,bmi,bmi2"))), apply_to = function)

namespace lazuli::table {

inline constexpr Word kPacked = ~Word{1};

class Packed {
 public:
  // Some neighbouring hashes, and the place of the first one's tally or of a 0 before it.
  struct Slice {
    size_t from = 0;
    size_t size = 0;
    size_t bit = 0;
  };

  // The indices at which a hash may be.
  struct Bucket {
    uint32_t first;
    uint32_t size;
  };

  static bool is_packed(std::span<const Word> block) { return block[1] == kPacked; }
  // Whether a block with this head, which is not packed, should be.
  static bool suits(std::span<const Word> block);
  // The hashes rise, and are of such a block.
  static void write(std::span<const Word> hashes, Allocate allocate);
  // Throws Error unless write() could have made it.
  static void check(std::span<const Word> block);

  explicit Packed(std::span<const Word> block);

  [[nodiscard]] size_t size() const { return parts_.count; }
  [[nodiscard]] Stretch extent() const { return extent_; }
  [[nodiscard]] Slice all() const { return {0, size(), 0}; }
  [[nodiscard]] Slice within(Stretch stretch) const;
  void unpack(Slice slice, Word* out) const;

  // A look-up, of a hash within its extent, is these two. The first prefetches what the second reads.
  [[nodiscard]] Bucket bucket_of(Word hash) const {
    const size_t bucket = (hash - extent_.first) >> parts_.width;
    const size_t start = start_of(bucket);
    const Word tallies = bits_at(tallies_, start + bucket / kBucketsPerStart * kBucketsPerStart);
    const size_t earlier = bucket % kBucketsPerStart;
    const unsigned skipped = _tzcnt_u64(_pdep_u64(Word{1} << earlier, ~tallies << 1 | 1));
    const unsigned size = _tzcnt_u64(~(tallies >> skipped % 64));
    if (skipped + size >= kWidestBits) [[unlikely]] {
      const Slice slice = within({hash, hash});
      return {static_cast<uint32_t>(slice.from), static_cast<uint32_t>(slice.size)};
    }
    const size_t first = start + skipped - earlier;
    const char* const lows = reinterpret_cast<const char*>(lows_) + first * parts_.width / 8;
    __builtin_prefetch(lows);
    __builtin_prefetch(lows + 20);
    return {static_cast<uint32_t>(first), size};
  }
  [[nodiscard]] bool has(Bucket bucket, Word hash) const {
    const auto [first, size] = bucket;
    const Word low = (hash - extent_.first) & low_mask(parts_.width);
    // How many a bucket has cannot be predicted, and few have more.
    const unsigned matches = static_cast<unsigned>(low_at(first) == low) |
                             static_cast<unsigned>(low_at(first + 1) == low) << 1 |
                             static_cast<unsigned>(low_at(first + 2) == low) << 2;
    if ((matches == 0 ? size : 0) > 3) [[unlikely]] {
      for (size_t i = first + 3; i < first + size; ++i)
        if (low_at(i) == low) return true;
    }
    return _bzhi_u32(matches, size) != 0;
  }

 private:
  static constexpr size_t kBucketsPerStart = 16;
  static constexpr size_t kFixedWords = kHeadWords + 2;

  // Where they start, in words.
  struct Parts {
    Parts(size_t count, Stretch extent);

    size_t count;
    int width;
    size_t buckets;
    size_t tallies;
    size_t lows;
    size_t end;
  };

  [[nodiscard, gnu::always_inline]] size_t start_of(size_t bucket) const {
    return bits_at(starts_, bucket / kBucketsPerStart * 16) & low_mask(16);
  }
  [[nodiscard, gnu::always_inline]] Word low_at(size_t i) const {
    return bits_at(lows_, i * parts_.width) & low_mask(parts_.width);
  }
  [[nodiscard]] size_t after_zeros(size_t bit, size_t zeros) const;
  // All from the first that is no less.
  [[nodiscard]] Slice from(Word hash) const;

  Stretch extent_;
  Parts parts_;
  const Word* starts_;
  const Word* tallies_;
  const Word* lows_;
};

}  // namespace lazuli::table

#pragma clang attribute pop
