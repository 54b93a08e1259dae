// Blocks end to end, as nodes send and cache them: each one's hash, then its sized bytes. The hashes are only
// claims, which the loader checks.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "code/loader.h"

namespace lazuli::worker {

// The result begins with `head`, and has room for a few more bytes.
inline std::string pack_blocks(std::string_view head, std::span<const code::BlockView> blocks) {
  constexpr size_t kSpareBytesPerPart = 64;
  size_t most_bytes = head.size() + kSpareBytesPerPart;
  for (const auto& [hash, bytes] : blocks) most_bytes += bytes.size() + kSpareBytesPerPart;
  std::string packed;
  packed.reserve(most_bytes);
  packed += head;
  for (const auto& [hash, bytes] : blocks) {
    ByteWriter label;
    label.hash(hash);
    label.varint(bytes.size());
    packed.append(label.view()).append(bytes);
  }
  return packed;
}

// Throws Error.
inline std::vector<code::BlockView> unpack_blocks(std::string_view packed) {
  std::vector<code::BlockView> blocks;
  for (ByteReader in(packed); !in.done();) {
    const Hash hash = in.hash();
    blocks.emplace_back(hash, in.sized());
  }
  return blocks;
}

}  // namespace lazuli::worker
