// The key of an entry in a write-once table. Nothing else is compared, so it is 128 bits of SHA-256, over all
// that decides the entry's value: see docs/identities.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace lazuli::memo {

// No two words give the same.
inline uint64_t scramble(uint64_t word) {
  const auto fold = [](uint64_t bits) { return bits ^ bits >> 32; };
  return fold(fold(fold(word) * 0x2545f4914f6cdd1d) * 0x1e3779b97f4a7c15);
}

struct Digest {
  uint64_t low = 0;
  uint64_t high = 0;

  enum class Of : uint8_t { kThunk, kName, kPart, kFlatForm, kTable };
  // The two strings are hashed as one.
  static Digest of(Of kind, std::string_view bytes, std::string_view more_bytes = {});

  // The keys of a memo table, which goes by this digest. No two words have the same.
  [[nodiscard]] Digest key_for(uint64_t word) const { return {scramble(word ^ low), high}; }
  [[nodiscard]] Digest key_for(std::string_view flat_form) const {
    return of(Of::kFlatForm, view(), flat_form);
  }

  static Digest read(ByteReader& in) { return {in.word(), in.word()}; }
  [[nodiscard]] std::string_view view() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }

  auto operator<=>(const Digest&) const = default;

  struct Hash {
    size_t operator()(const Digest& digest) const { return digest.low; }
  };
};

}  // namespace lazuli::memo
