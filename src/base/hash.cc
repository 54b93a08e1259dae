#include "base/hash.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/sha256.h"

namespace lazuli {

Hash Hash::of(std::string_view data) { return sha256({data}); }

Hash Hash::from_bytes(std::string_view raw) {
  Hash hash;
  if (raw.size() != hash.bytes.size()) throw Error("a hash has 32 bytes, not {}", raw.size());
  std::memcpy(hash.bytes.data(), raw.data(), raw.size());
  return hash;
}

Hash Hash::from_hex(std::string_view hex) {
  if (hex.size() != 64 || !std::ranges::all_of(hex, absl::ascii_isxdigit)) {
    throw Error("'{}' is not 64 hexadecimal digits", hex);
  }
  return from_bytes(absl::HexStringToBytes({hex.data(), hex.size()}));
}

std::string Hash::hex() const { return absl::BytesToHexString({view().data(), view().size()}); }

uint64_t Hash::prefix() const {
  uint64_t word = 0;
  std::memcpy(&word, bytes.data(), sizeof word);
  return word;
}

}  // namespace lazuli
