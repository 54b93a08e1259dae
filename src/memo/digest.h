// The key of an entry in a write-once table: a hash that is long enough to stand for what was hashed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace lazuli::memo {

struct Digest {
  // These are 0 in `high`, so a table has a use for them.
  static constexpr uint64_t kFreeBits = 0xff;

  uint64_t low = 0;
  uint64_t high = 0;

  // Digests of different kinds never meet.
  enum class Of : uint8_t { kThunk, kName, kPart, kFlatForm };
  static Digest of(Of kind, std::string_view bytes, uint64_t seed = 0);
  // With one seed, no two words have the same.
  static Digest of_word(uint64_t word, uint64_t seed) {
    const auto fold = [](uint64_t bits) { return bits ^ bits >> 32; };
    return {fold(fold(fold(word ^ seed) * 0x2545f4914f6cdd1d) * 0x1e3779b97f4a7c15), seed << 8};
  }

  static Digest read(ByteReader& in) { return {in.word(), in.word() & ~kFreeBits}; }
  [[nodiscard]] std::string_view view() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }

  auto operator<=>(const Digest&) const = default;

  struct Hash {
    size_t operator()(const Digest& digest) const { return digest.low; }
  };
};

}  // namespace lazuli::memo
