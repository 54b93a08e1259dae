// Each word has a byte: its place in a cache of recent words, or else its length. After all of those come the
// words that were not in the cache, without their high zeros.
#include "base/word_packing.h"

#include <array>
#include <bit>
#include <cstring>

#include "base/error.h"

namespace lazuli {
namespace {

constexpr size_t kPlaces = 256 - sizeof(uint64_t);

size_t place_of(uint64_t word) { return (word * 0x9e37'79b9'7f4a'7c15 >> 32) * kPlaces >> 32; }

}  // namespace

size_t pack(std::span<const uint64_t> words, char* to) {
  std::array<uint64_t, kPlaces> cache{};
  char* code = to;
  char* rest = to + words.size();
  for (const uint64_t word : words) {
    const size_t place = place_of(word);
    const size_t last_byte = (std::bit_width(word | 1) - 1) / 8;
    // A mask, since a branch could not be predicted.
    const size_t is_new = -static_cast<size_t>(cache[place] != word);
    cache[place] = word;
    *code++ = static_cast<char>(place + (is_new & (kPlaces + last_byte - place)));
    std::memcpy(rest, &word, sizeof word);
    rest += is_new & (last_byte + 1);
  }
  return rest - to;
}

void unpack(std::string_view bytes, std::span<uint64_t> words) {
  std::array<uint64_t, kPlaces> cache{};
  size_t at = words.size();
  for (size_t i = 0; i < words.size() && at <= bytes.size(); ++i) {
    const size_t code = static_cast<uint8_t>(bytes[i]);
    if (code < kPlaces) {
      words[i] = cache[code];
      continue;
    }
    const size_t length = code - kPlaces + 1;
    uint64_t word = 0;
    if (bytes.size() - at >= sizeof word)
      std::memcpy(&word, &bytes[at], sizeof word);
    else
      bytes.copy(reinterpret_cast<char*>(&word), length, at);
    word &= UINT64_MAX >> (64 - 8 * length);
    words[i] = cache[place_of(word)] = word;
    at += length;
  }
  if (at != bytes.size()) throw Error("packed words are malformed");
}

}  // namespace lazuli
