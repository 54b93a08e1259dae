#include "table/bits.h"

#include <immintrin.h>

#include <algorithm>
#include <array>

#pragma clang attribute push(__attribute__((target("avx2,bmi,bmi2"))), apply_to = function)

namespace lazuli::table {
namespace {

// The bits of eight hashes fill whole bytes, so every eight lie alike. Those of two lie within 16 bytes,
// which is half of a vector.
constexpr size_t kPeriod = 8;

// Where four of the eight lie.
struct Four {
  Four(size_t first, size_t width) {
    const auto byte = [&](size_t i) { return (first + i) * width / 8; };
    const auto shift = [&](size_t i) { return static_cast<int64_t>((first + i) * width % 8); };
    starts = {byte(0), byte(2)};
    shifts = _mm256_setr_epi64x(shift(0), shift(1), shift(2), shift(3));
    seconds = _mm256_setr_m128i(_mm_set1_epi8(static_cast<char>(byte(1) - byte(0))),
                                _mm_set1_epi8(static_cast<char>(byte(3) - byte(2))));
  }

  std::array<size_t, 2> starts{};  // The first byte of each two.
  __m256i shifts;                  // The first bit of each, within its first byte.
  __m256i seconds;                 // In every byte of a half: how many bytes later its second starts.
};

// Up to which index whole periods can go, without touching more than a word beyond the bits of `end` hashes.
size_t end_of_periods(size_t end, int width) {
  if (width < 8) return 0;
  const size_t slack = (63 + width) / width - 2;
  return (end - std::min(end, slack)) / kPeriod * kPeriod;
}

__m256i byte_indices() {
  return _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
}

}  // namespace

// Each word is given the last bits of the one before, so that it may overwrite those.
void write_low_bits(std::span<const Word> hashes, Word base, int width, void* bytes) {
  char* out = static_cast<char*>(bytes);
  const Word mask = low_mask(width);
  const size_t end = end_of_periods(hashes.size(), width);
  if (end > 0) {
    const std::array fours{Four(0, width), Four(4, width)};
    for (size_t i = 0; i < end; i += kPeriod, out += width) {
      __m256i turned = _mm256_setzero_si256();
#pragma GCC unroll 2
      for (size_t half = 0; half < 2; ++half) {
        const Four& four = fours[half];
        const __m256i lows =
            _mm256_sub_epi64(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&hashes[i + 4 * half])),
                             _mm256_set1_epi64x(static_cast<int64_t>(base))) &
            _mm256_set1_epi64x(static_cast<int64_t>(mask));
        const __m256i earlier = turned;
        turned = _mm256_permute4x64_epi64(lows, _MM_SHUFFLE(2, 1, 0, 3));
        const __m256i words =
            _mm256_sllv_epi64(lows, four.shifts) | _mm256_srlv_epi64(_mm256_blend_epi32(turned, earlier, 3),
                                                                     _mm256_set1_epi64x(width) - four.shifts);
        const __m256i later =
            _mm256_sub_epi8(_mm256_add_epi8(byte_indices(), _mm256_set1_epi8(8)), four.seconds);
        const __m256i order =
            _mm256_blendv_epi8(later | _mm256_cmpgt_epi8(later, _mm256_set1_epi8(15)), byte_indices(),
                               _mm256_cmpgt_epi8(four.seconds, byte_indices()));
        const __m256i both = _mm256_shuffle_epi8(words, order);
        _mm_storeu_si128(reinterpret_cast<__m128i*>(out + four.starts[0]), _mm256_castsi256_si128(both));
        _mm_storeu_si128(reinterpret_cast<__m128i*>(out + four.starts[1]), _mm256_extracti128_si256(both, 1));
      }
    }
  }
  Word pending = 0;
  unsigned filled = 0;
  for (const Word hash : hashes.subspan(end)) {
    pending |= ((hash - base) & mask) << filled;
    std::memcpy(out, &pending, sizeof(pending));
    filled += width;
    out += filled / 8;
    pending >>= filled & ~7U;
    filled %= 8;
  }
}

void read_low_bits(const void* bytes, int width, size_t from, std::span<Word> out) {
  const size_t to = from + out.size();
  const size_t end = end_of_periods(to, width);
  const Word mask = low_mask(width);
  Word* next = out.data();
  size_t i = from;
  for (; i < to && i % kPeriod != 0; ++i) *next++ = bits_at(bytes, i * width) & mask;
  if (i < end) {
    const std::array fours{Four(0, width), Four(4, width)};
    for (const char* in = static_cast<const char*>(bytes) + i / kPeriod * width; i < end;
         i += kPeriod, in += width) {
#pragma GCC unroll 2
      for (const Four& four : fours) {
        const __m256i both = _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(in + four.starts[1]),
                                                 reinterpret_cast<const __m128i*>(in + four.starts[0]));
        const __m256i order =
            _mm256_unpacklo_epi64(byte_indices(), _mm256_add_epi8(byte_indices(), four.seconds));
        _mm256_storeu_si256(reinterpret_cast<__m256i*>(next),
                            _mm256_srlv_epi64(_mm256_shuffle_epi8(both, order), four.shifts) &
                                _mm256_set1_epi64x(static_cast<int64_t>(mask)));
        next += 4;
      }
    }
  }
  for (; i < to; ++i) *next++ = bits_at(bytes, i * width) & mask;
}

}  // namespace lazuli::table

#pragma clang attribute pop
