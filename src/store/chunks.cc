#include "store/chunks.h"

#include <zstd.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "store/limits.h"
#include "store/store_error.h"

namespace lazuli::store {

std::string compress_chunk(std::string chunk) {
  constexpr int kLevel = 1;
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(ZSTD_createCCtx(),
                                                                                   &ZSTD_freeCCtx);
  std::string frame(chunk.size(), '\0');
  const size_t size =
      ZSTD_compressCCtx(kContext.get(), frame.data(), frame.size(), chunk.data(), chunk.size(), kLevel);
  if (ZSTD_isError(size) != 0 || size >= chunk.size()) return chunk;
  frame.resize(size);
  return frame;
}

std::string expand_chunk(std::string stored, size_t plain_bytes) {
  if (stored.size() == plain_bytes) return stored;
  std::string chunk(std::min(plain_bytes, kChunkBytes), '\0');
  if (ZSTD_decompress(chunk.data(), chunk.size(), stored.data(), stored.size()) != plain_bytes)
    reject("a part of the job's data is malformed");
  return chunk;
}

size_t plain_bytes_of(const Manifest& manifest, int index) {
  return std::min<uint64_t>(kChunkBytes,
                            manifest.size_bytes() - manifest.tail().size() - index * kChunkBytes);
}

std::vector<std::string> all_chunks(const Manifest& manifest) {
  std::vector<std::string> hashes(manifest.chunks().begin(), manifest.chunks().end());
  std::ranges::copy(manifest.written().pages().chunks(), std::back_inserter(hashes));
  return hashes;
}

uint64_t stored_bytes_of(const Manifest& manifest) {
  const Manifest& pages = manifest.written().pages();
  return manifest.size_bytes() - manifest.spared_bytes() + pages.size_bytes() - pages.spared_bytes();
}

uint64_t file_bytes_of(const Manifest& manifest) {
  uint64_t bytes = 0;
  for (const Files::File& file : manifest.written().list()) bytes += file.size_bytes();
  return bytes;
}

std::optional<Files> only_file(Files files, const std::string& path) {
  auto& list = *files.mutable_list();
  const auto found = std::ranges::find(list, path, &Files::File::path);
  if (found == list.end()) return std::nullopt;
  list.SwapElements(0, static_cast<int>(found - list.begin()));
  list.DeleteSubrange(1, list.size() - 1);
  return files;
}

Manifest pages_of(const Files& files) {
  const Manifest& all = files.pages();
  // For each page and the tail: the furthest end of the spans that begin there or before.
  std::vector<uint64_t> ends(all.chunks_size() + 1);
  for (const Files::File& file : files.list()) {
    for (const Files::Span& span : file.spans()) {
      if (span.first() < ends.size()) ends[span.first()] = std::max(ends[span.first()], span.end());
    }
  }
  std::partial_sum(ends.begin(), ends.end(), ends.begin(), std::ranges::max);
  const auto is_wanted = [&](uint64_t page) { return page < ends[page]; };
  Manifest wanted;
  if (is_wanted(all.chunks_size())) wanted.set_tail(all.tail());
  wanted.set_size_bytes(wanted.tail().size());
  for (int page = 0; page < all.chunks_size(); ++page) {
    if (!is_wanted(page)) continue;
    wanted.add_chunks(all.chunks(page));
    wanted.set_size_bytes(wanted.size_bytes() + plain_bytes_of(all, page));
  }
  return wanted;
}

}  // namespace lazuli::store
