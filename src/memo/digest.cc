#include "memo/digest.h"

#include <xxhash.h>

namespace lazuli::memo {

Digest Digest::of(Of kind, std::string_view bytes, uint64_t seed) {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(bytes.data(), bytes.size(), seed);
  return {hash.low64, (hash.high64 + static_cast<uint64_t>(kind)) << 8};
}

}  // namespace lazuli::memo
