#include "table/sets.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#pragma clang attribute push(__attribute__((target("avx2,bmi,bmi2"))), apply_to = function)

namespace lazuli::table {
namespace {

constexpr int kMaxDigitBits = 10;

// For two passes of a radix sort, on the first bits in which the hashes differ.
class Digits {
 public:
  Digits(size_t count, Word differing)
      : bits_(std::min(static_cast<int>(std::bit_width(count) + 4) / 2, kMaxDigitBits)),
        shift_(std::max(static_cast<int>(std::bit_width(differing)) - 2 * bits_, 0)) {}

  [[nodiscard]] size_t values() const { return size_t{1} << bits_; }
  [[nodiscard]] size_t low(Word hash) const { return _bzhi_u64(hash >> shift_, bits_); }
  [[nodiscard]] size_t high(Word hash) const { return _bzhi_u64(hash >> (shift_ + bits_), bits_); }
  bool operator==(const Digits&) const = default;

 private:
  int bits_;
  int shift_;
};

using Counts = std::array<uint32_t, 1 << kMaxDigitBits>;

// Returns the bits in which any differs from `some`.
Word count_digits(std::span<const Entries> pieces, Word some, const Digits digits, Counts& lows,
                  Counts& highs) {
  std::fill_n(lows.begin(), digits.values(), 0);
  std::fill_n(highs.begin(), digits.values(), 0);
  Word differing = 0;
  for (const Entries& piece : pieces) {
#pragma GCC unroll 4
    for (const Word hash : piece.hashes()) {
      ++lows[digits.low(hash)];
      ++highs[digits.high(hash)];
      differing |= hash ^ some;
    }
  }
  return differing;
}

// Quick if few are out of place. Hashes can be made to crowd, so it gives up on a budget.
std::span<Word> finish_distinct(std::span<Word> hashes) {
  constexpr size_t kMovesPerHash = 8;
  size_t moves = 0;
  Word* const first = hashes.data();
  Word* const end = first + hashes.size();
  Word* kept = first + 1;
  Word last = *first;
  for (const Word* next = kept; next < end; ++next) {
    const Word hash = *next;
    if (hash >= last) [[likely]] {
      *kept = hash;
      kept += hash != last ? 1 : 0;
      last = hash;
      continue;
    }
    Word* at = kept - 1;
    while (at > first && at[-1] > hash) --at;
    if ((moves += kept - at) > kMovesPerHash * hashes.size()) {
      // What lies between the two is only repeats.
      std::ranges::sort(hashes);
      return {first, std::unique(first, end)};
    }
    if (at > first && at[-1] == hash) continue;
#pragma clang loop vectorize(disable) unroll(disable)
    for (Word carried = hash; at <= kept; ++at) std::swap(carried, *at);
    ++kept;
  }
  return {first, kept};
}

}  // namespace

std::span<Word> sort_distinct(std::span<const Entries> pieces, Word* room, Word* spare_room) {
  size_t count = 0;
  Word some = 0;
  Word differing = 0;
  for (const Entries& piece : pieces) {
    if (piece.empty()) continue;
    if (count == 0) some = piece.hashes().front();
    count += piece.size();
    for (size_t eighth = 0; eighth <= 8; ++eighth)
      differing |= piece.hashes()[(piece.size() - 1) * eighth / 8] ^ some;
  }
  if (count == 0) return {};

  // That sample nearly always shows which bits differ, and so saves a pass.
  Counts lows;   // NOLINT(*-member-init): only some are used.
  Counts highs;  // NOLINT(*-member-init)
  const Digits guess(count, differing);
  const Digits digits(count, count_digits(pieces, some, guess, lows, highs));
  if (digits != guess) count_digits(pieces, some, digits, lows, highs);
  for (Counts* counts : {&lows, &highs})
    for (uint32_t start = 0; uint32_t& each : std::span(*counts).first(digits.values()))
      start += std::exchange(each, start);

  for (const Entries& piece : pieces) {
#pragma GCC unroll 4
    for (const Word hash : piece.hashes()) spare_room[lows[digits.low(hash)]++] = hash;
  }
#pragma GCC unroll 4
  for (const Word hash : std::span(spare_room, count)) room[highs[digits.high(hash)]++] = hash;
  return finish_distinct({room, count});
}

// It compares four of each with each other, and then passes the four that end first.
void mark_common(std::span<const Word> ours, std::span<const Word> theirs, uint8_t* marks) {
  size_t i = 0;
  size_t j = 0;
  while (i + 4 <= ours.size() && j + 4 <= theirs.size()) {
    const __m256i four = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&ours[i]));
    __m256i same = _mm256_setzero_si256();
#pragma GCC unroll 4
    for (size_t k = 0; k < 4; ++k)
      same = _mm256_or_si256(
          same, _mm256_cmpeq_epi64(four, _mm256_set1_epi64x(static_cast<int64_t>(theirs[j + k]))));
    uint32_t bytes = 0;
    std::memcpy(&bytes, marks + i, sizeof(bytes));
    bytes |= _pdep_u32(_mm256_movemask_pd(_mm256_castsi256_pd(same)), 0x01010101);
    std::memcpy(marks + i, &bytes, sizeof(bytes));
    // At a tie theirs stay, since ours may repeat.
    const size_t step = ours[i + 3] <= theirs[j + 3] ? 4 : 0;
    i += step;
    j += 4 - step;
  }
  while (i < ours.size() && j < theirs.size()) {
    if (ours[i] == theirs[j]) marks[i] = 1;
    ++(ours[i] <= theirs[j] ? i : j);
  }
}

}  // namespace lazuli::table

#pragma clang attribute pop
