// A *blob* is a row of words that never changes, and goes by a hash of them. Thread-safe.
//
// Note [Names of blobs]
// The hash is Poly1305 under a random key, since that is as quick as reading memory, and SHA-256 takes seven
// times as long. Two blobs of 256 KiB that were chosen without knowing the key have one name with a chance of
// at most 2^-88. No program can read the key or a name. A key serves one part of one job's snapshots, so no
// blob is ever taken for another user's.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace lazuli::blob {

using Words = std::span<const uint64_t>;
using Id = std::array<uint64_t, 2>;

inline std::string_view bytes_of(Words words) {
  return {reinterpret_cast<const char*>(words.data()), words.size_bytes()};
}

// An *opaque* blob holds no pointers. The lowest bit of its id says so, in place of that of its hash.
inline bool is_opaque(const Id& id) { return id[0] % 2 == 1; }
inline Id with_opacity(const Id& id, bool is_opaque) {
  return {(id[0] & ~uint64_t{1}) | (is_opaque ? 1 : 0), id[1]};
}

struct Key {
  // Both throw Error.
  static Key random();
  [[nodiscard]] Id id_of(Words blob) const;

  std::array<uint64_t, 4> words{};
};

}  // namespace lazuli::blob
