#include "table/packed.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>
#include <vector>

#include "base/error.h"

#pragma clang attribute push(__attribute__((target("avx2,bmi,bmi2"))), apply_to = function)

namespace lazuli::table {
namespace {

constexpr size_t words_for(size_t bits) { return (bits + 63) / 64 + 1; }

// For each byte, a byte for each of its ones.
constexpr auto kPlacesOfOnes = [] {
  std::array<Word, 256> all{};
  for (size_t byte = 0; byte < all.size(); ++byte)
    for (int place = 7; place >= 0; --place)
      if ((byte >> place & 1) != 0) all[byte] = all[byte] << 8 | place;
  return all;
}();

}  // namespace

// has() reads the low bits of three hashes beyond the last.
Packed::Parts::Parts(size_t count, Stretch extent) : count(count) {
  const Word gap = (extent.last - extent.first) / count;
  width = std::min(kWidestBits, static_cast<int>(std::bit_width(gap - gap / 4)));
  buckets = ((extent.last - extent.first) >> width) + 1;
  tallies = kFixedWords + words_for((buckets / kBucketsPerStart + 2) * 16);
  lows = tallies + words_for(count + buckets);
  end = lows + words_for((count + 3) * width);
}

Packed::Packed(std::span<const Word> block)
    : extent_{block[kHeadWords], block[kHeadWords + 1]},
      parts_(block[0], extent_),
      starts_(block.data() + kFixedWords),
      tallies_(block.data() + parts_.tallies),
      lows_(block.data() + parts_.lows) {}

bool Packed::suits(std::span<const Word> block) {
  return block[1] == shape_of(0, 0) && block[kRepeatsWord] == 0 && block[0] >= max_block_weight() / 256 + 2 &&
         block[0] <= kMaxBlockWeight;
}

void Packed::write(std::span<const Word> hashes, Allocate allocate) {
  const Word first = hashes.front();
  const Parts parts(hashes.size(), {first, hashes.back()});
  Word* const block = allocate(parts.end);
  std::ranges::copy(std::initializer_list<Word>{hashes.size(), kPacked, 0, first, hashes.back()}, block);
  std::fill(block + kFixedWords, block + parts.lows, 0);
  std::fill(block + parts.lows + hashes.size() * parts.width / 64, block + parts.end, 0);
  write_low_bits(hashes, first, parts.width, block + parts.lows);

  // A byte for each tally, so that no step waits for the last.
  thread_local std::vector<char> bytes;
  const size_t tally_words = parts.lows - parts.tallies;
  bytes.assign(tally_words * 64, 0);
  char* ones = bytes.data();
  const int width = parts.width;
#pragma GCC unroll 4
  for (const Word hash : hashes) (ones++)[(hash - first) >> width] = -1;

  auto* start = reinterpret_cast<char*>(block + kFixedWords);
  size_t zeros = 0;
  for (size_t word = 0, next = kBucketsPerStart; word < tally_words; ++word) {
    const auto half = [&](size_t at) {
      return static_cast<uint32_t>(
          _mm256_movemask_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&bytes[word * 64 + at]))));
    };
    const Word tallies = block[parts.tallies + word] = half(0) | Word{half(32)} << 32;
    const size_t before = std::exchange(zeros, zeros + std::popcount(~tallies));
    for (; next <= zeros && next < parts.buckets; next += kBucketsPerStart) {
      const size_t bit = word * 64 + _tzcnt_u64(_pdep_u64(Word{1} << (next - before - 1), ~tallies)) + 1;
      const auto index = static_cast<uint16_t>(bit - next);
      std::memcpy(start += sizeof(index), &index, sizeof(index));
    }
  }
}

void Packed::check(std::span<const Word> block) {
  const auto require = [](bool holds) {
    if (!holds) throw Error("malformed data: a table's packed block does not add up");
  };
  require(block.size() > kFixedWords && block[0] > 0 && block[0] <= kMaxBlockWeight);
  const Parts parts(block[0], {block[kHeadWords], block[kHeadWords + 1]});
  require(parts.end == block.size());
  size_t ones = 0;
  for (const Word tallies : block.subspan(parts.tallies, parts.lows - parts.tallies))
    ones += std::popcount(tallies);
  require(ones == parts.count);
  std::vector<Word> hashes(parts.count);
  const Packed packed(block);
  packed.unpack(packed.all(), hashes.data());
  require(std::ranges::adjacent_find(hashes, std::greater_equal()) == hashes.end());
  std::vector<Word> again;
  write(hashes, [&](size_t words) { return (again = std::vector<Word>(words)).data(); });
  require(std::ranges::equal(again, block));
}

size_t Packed::after_zeros(size_t bit, size_t zeros) const {
  for (; zeros > 0; bit += kWidestBits) {
    const Word found = ~bits_at(tallies_, bit) & low_mask(kWidestBits);
    if (std::cmp_greater_equal(std::popcount(found), zeros))
      return bit + std::countr_zero(_pdep_u64(Word{1} << (zeros - 1), found)) + 1;
    zeros -= std::popcount(found);
  }
  return bit;
}

Packed::Slice Packed::from(Word hash) const {
  if (hash <= extent_.first) return all();
  if (hash > extent_.last) return {size(), 0, 0};
  const Word distance = hash - extent_.first;
  const size_t bucket = distance >> parts_.width;
  const size_t earlier = bucket % kBucketsPerStart;
  const size_t bit = after_zeros(start_of(bucket) + bucket - earlier, earlier);
  size_t low = bit - bucket;
  for (size_t high = after_zeros(bit, 1) - 1 - bucket; low < high;) {
    const size_t middle = (low + high) / 2;
    low_at(middle) < (distance & low_mask(parts_.width)) ? low = middle + 1 : high = middle;
  }
  return {low, size() - low, low + bucket};
}

Packed::Slice Packed::within(Stretch stretch) const {
  Slice slice = from(stretch.first);
  if (stretch.last < extent_.last) slice.size -= from(stretch.last + 1).size;
  return slice;
}

// In steps that stay in the cache.
void Packed::unpack(Slice slice, Word* out) const {
  constexpr size_t kStep = 1024;
  std::array<uint32_t, kStep + 64 + 8> bits;  // NOLINT(*-member-init): where the tallies of a step are.
  const int width = parts_.width;
  const Word first = extent_.first;
  const Word* tallies = tallies_ + slice.bit / 64;
  Word wanted = ~Word{0} << slice.bit % 64;
  __m256i bit = _mm256_set1_epi32(static_cast<int>(slice.bit / 64 * 64));
  for (size_t from = slice.from, end = from + slice.size; from < end;) {
    size_t count = 0;
    while (count < std::min(kStep, end - from)) {
      const Word ones = *tallies++ & std::exchange(wanted, ~Word{0});
#pragma GCC unroll 8
      for (int shift = 0; shift < 64; shift += 8) {
        const auto byte = static_cast<uint8_t>(ones >> shift);
        const __m256i places = _mm256_cvtepu8_epi32(_mm_loadu_si64(&kPlacesOfOnes[byte]));
        _mm256_storeu_si256(reinterpret_cast<__m256i*>(&bits[count]), _mm256_add_epi32(bit, places));
        bit = _mm256_add_epi32(bit, _mm256_set1_epi32(8));
        count += std::popcount(byte);
      }
    }
    count = std::min(count, end - from);
    read_low_bits(lows_, width, from, {out, count});
    auto index = static_cast<uint32_t>(from);
    for (size_t i = 0; i < count; ++i) out[i] += first + (Word{bits[i] - index++} << width);
    out += count;
    from += count;
  }
}

}  // namespace lazuli::table

#pragma clang attribute pop
