// The key of an entry in a write-once table: a hash that is long enough to stand for what was hashed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace lazuli::graph {

struct Digest {
  uint64_t low = 0;
  uint64_t high = 0;

  // Digests of different kinds never meet.
  enum class Of : uint8_t { kThunk, kName, kPart };
  static Digest of(Of kind, std::string_view bytes);

  static Digest read(ByteReader& in) { return {in.word(), in.word()}; }
  [[nodiscard]] std::string_view view() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }

  auto operator<=>(const Digest&) const = default;

  struct Hash {
    size_t operator()(const Digest& digest) const { return digest.low; }
  };
};

}  // namespace lazuli::graph
