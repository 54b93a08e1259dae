#include "table/bits.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace lazuli::table {
namespace {

// The bytes end where a word beyond the bits does, so that the sanitizer sees any access after that.
TEST(LowBits, LieSideBySideAtEveryWidthAndCount) {
  std::mt19937_64 random(1);  // NOLINT(cert-*)
  for (int width = 0; width <= kWidestBits; ++width) {
    for (size_t count = 0; count < 42; ++count) {
      const Word base = random();
      std::vector<Word> hashes(count);
      std::vector<Word> lows;
      std::vector<uint8_t> expected(count * width / 8 + sizeof(Word));
      for (size_t bit = 0; Word & hash : hashes) {
        hash = random();
        lows.push_back((hash - base) & low_mask(width));
        for (int i = 0; i < width; ++i, ++bit) expected[bit / 8] |= (lows.back() >> i & 1) << bit % 8;
      }
      std::vector<uint8_t> bytes(expected.size());
      write_low_bits(hashes, base, width, bytes.data());
      ASSERT_EQ(bytes, expected) << width << " bits of " << count;
      for (size_t from = 0; from <= count; ++from) {
        std::vector<Word> read(count - from);
        read_low_bits(bytes.data(), width, from, read);
        ASSERT_TRUE(std::ranges::equal(read, std::span(lows).subspan(from))) << width << " bits of " << count;
      }
    }
  }
}

}  // namespace
}  // namespace lazuli::table
