// The low bits of hashes, side by side. Reading and writing may touch a word beyond the last of them.
#pragma once

#include <cstddef>
#include <cstring>
#include <span>

#include "table/entries.h"

namespace lazuli::table {

// So many can be read with one load, wherever they start.
inline constexpr int kWidestBits = 56;

constexpr Word low_mask(int width) { return (Word{1} << width) - 1; }

// At least kWidestBits of the result are right.
[[gnu::always_inline]] inline Word bits_at(const void* bytes, size_t bit) {
  Word word = 0;
  std::memcpy(&word, static_cast<const char*>(bytes) + bit / 8, sizeof(word));
  return word >> bit % 8;
}

// Of each hash's distance from `base`. The rest of the last byte is zero, and so is what it writes beyond.
void write_low_bits(std::span<const Word> hashes, Word base, int width, void* bytes);
// Those from an index on.
void read_low_bits(const void* bytes, int width, size_t from, std::span<Word> out);

}  // namespace lazuli::table
