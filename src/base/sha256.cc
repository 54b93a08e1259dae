#include "base/sha256.h"

// OpenSSL 3's own interface allocates for each hash, and looks the algorithm up under a lock.
#define OPENSSL_API_COMPAT 10101
#include <openssl/sha.h>

namespace lazuli {

Hash sha256(std::initializer_list<std::string_view> parts) {
  SHA256_CTX state;
  SHA256_Init(&state);
  for (const std::string_view part : parts) SHA256_Update(&state, part.data(), part.size());
  Hash hash;
  SHA256_Final(hash.bytes.data(), &state);
  return hash;
}

}  // namespace lazuli
