// Reading and writing the fields of messages about runs.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"

namespace lazuli::wire {

// Throws Error.
template <typename Message>
Message parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw Error("malformed message: it is not a {}", message.GetTypeName());
  return message;
}

inline std::string join_hashes(const std::vector<Hash>& hashes) {
  ByteWriter out;
  for (const Hash& hash : hashes) out.hash(hash);
  return out.take();
}

// Throws Error.
inline std::vector<Hash> split_hashes(std::string_view bytes) {
  std::vector<Hash> hashes;
  for (ByteReader in(bytes); !in.done();) hashes.push_back(in.hash());
  return hashes;
}

}  // namespace lazuli::wire
