// AES-256-GCM, for the numbered pieces of one file. A key must never be used for two files. Thread-safe.
#pragma once

#include <cstdint>
#include <string>

#include "base/hash.h"

namespace lazuli::node {

// A sealed piece ends with its tag.
inline constexpr int kTagBytes = 16;

// Both work in place. The first gives the tag, and the second takes it off.
std::string encrypt_piece(const Hash& key, uint64_t number, std::string& piece);
// Throws Error unless it is that piece, as it was encrypted.
void decrypt_piece(const Hash& key, uint64_t number, std::string& sealed);

}  // namespace lazuli::node
