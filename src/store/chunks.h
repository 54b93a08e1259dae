// The chunks that a manifest lists.
//
// A result's chunk is stored as a zstd frame if that is shorter. The manifest gives each chunk's length, so
// the stored length tells which it is. Its name is the hash of what is stored.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/job.pb.h"

namespace lazuli::store {

std::string compress_chunk(std::string chunk);
// Throws StoreError if it is malformed.
std::string expand_chunk(std::string stored, size_t plain_bytes);
size_t plain_bytes_of(const Manifest& manifest, int index);

// Those of its files too.
std::vector<std::string> all_chunks(const Manifest& manifest);
uint64_t stored_bytes_of(const Manifest& manifest);
// Of the stream that it was split from: see Note [Files in the output].
inline uint64_t stream_bytes_of(const Manifest& manifest) {
  return manifest.size_bytes() + manifest.written().other_bytes();
}
uint64_t file_bytes_of(const Manifest& manifest);

// Leaves out all others. Nothing if there is none with that path.
std::optional<Files> only_file(Files files, const std::string& path);
// Only the pages in which those files have pieces.
Manifest pages_of(const Files& files);

}  // namespace lazuli::store
