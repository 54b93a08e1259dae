// A quick first step of compression. Most words of a heap have come up just before, or are small. Zstandard
// would take several times as long to find that out.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace lazuli {

constexpr size_t most_packed_bytes(size_t words) { return 9 * words; }

// Returns how many bytes it has written.
size_t pack(std::span<const uint64_t> words, char* to);
// Throws Error unless the bytes stand for just so many words.
void unpack(std::string_view bytes, std::span<uint64_t> words);

}  // namespace lazuli
