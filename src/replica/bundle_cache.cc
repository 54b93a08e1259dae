#include "replica/bundle_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"
#include "store/encoding.h"
#include "store/limits.h"

namespace lazuli::replica {
namespace fs = std::filesystem;

BundleCache::BundleCache(const fs::path& folder, uint64_t max_bytes)
    : folder_(folder), max_bytes_(max_bytes) {
  make_folders();
}

// They may be deleted at any time. The folder above is not the cache's to make.
void BundleCache::make_folders() const {
  std::error_code full;
  for (const fs::path& folder : {folder_, folder_ / "programs"}) fs::create_directory(folder, full);
}

uint64_t BundleCache::allowed_bytes() const {
  std::error_code error;
  const uint64_t free_bytes = fs::space(folder_, error).available;
  if (error || free_bytes < store::kReserveBytes) return 0;
  return std::min(max_bytes_, (free_bytes - store::kReserveBytes) / 2);
}

// A file is a checksum, then the key and the bundle.
std::optional<store::Bundle> BundleCache::find(const Hash& key) const {
  try {
    const std::string bytes = read_file(file_of(key));
    ByteReader in(bytes);
    const Hash checksum = in.hash();
    if (checksum != Hash::of(in.rest()) || in.hash() != key) return std::nullopt;
    return store::decode<store::Bundle>(in.rest());
  } catch (const Error&) {
    return std::nullopt;
  }
}

void BundleCache::keep(const Hash& key, const store::Bundle& bundle) {
  const std::string body = store::bytes_of(key) + bundle.SerializeAsString();
  make_folders();
  if (body.size() > allowed_bytes()) return;
  if (estimated_bytes_ != UINT64_MAX) estimated_bytes_ += body.size();
  try {
    replace_file(file_of(key), store::bytes_of(Hash::of(body)) + body);
  } catch (const Error& error) {
    spdlog::warn("cannot keep a compiled program: {}", error.what());
  }
}

void BundleCache::trim() {
  std::vector<std::tuple<fs::file_time_type, uint64_t, fs::path>> files;
  uint64_t total_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator file(folder_, error), end; !error && file != end;
       file.increment(error)) {
    std::error_code skipped;
    const uint64_t bytes = file->file_size(skipped);
    if (skipped) continue;
    files.emplace_back(file->last_write_time(skipped), bytes, file->path());
    total_bytes += bytes;
  }
  std::ranges::sort(files);
  // With some to spare, so that the next trim is not due at once.
  const uint64_t kept_bytes = allowed_bytes() / 8 * 7;
  for (const auto& [written, bytes, path] : files) {
    if (total_bytes <= kept_bytes) break;
    fs::remove(path, error);
    total_bytes -= bytes;
  }
  estimated_bytes_ = total_bytes;
}

}  // namespace lazuli::replica
