#include "graph/memo/digest.h"

#include <xxhash.h>

namespace lazuli::graph {

Digest Digest::of(Of kind, std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64 + static_cast<uint64_t>(kind)};
}

}  // namespace lazuli::graph
