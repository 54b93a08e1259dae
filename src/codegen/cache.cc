// A file is the hash of its name and the rest, and then records of a key and a sized value, newest first.
#include "codegen/cache.h"

#include <system_error>

#include "base/bytes.h"
#include "base/file.h"

namespace lazuli::codegen {

namespace {

constexpr uint64_t kFiles = 2048;
constexpr size_t kMaxFileBytes = size_t{64} << 10;  // Unless its newest record is larger.

// With the name, since any other file of a hash and the rest would pass for this one.
Hash checksum_of(const std::filesystem::path& path, std::string_view records) {
  return Hash::of(path.filename().string().append(records));
}

// Empty if the file is missing or damaged.
std::string read_records(const std::filesystem::path& path) {
  if (std::error_code ignored; !std::filesystem::exists(path, ignored)) return {};
  try {
    const std::string bytes = read_file(path);
    ByteReader in(bytes);
    const Hash checksum = in.hash();
    return checksum == checksum_of(path, in.rest()) ? std::string(in.rest()) : "";
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

Cache::Cache(std::filesystem::path folder, std::string version)
    : folder_(std::move(folder)), version_(std::move(version)) {
  if (std::error_code ignored; !folder_.empty()) std::filesystem::create_directories(folder_, ignored);
}

std::filesystem::path Cache::file_for(const Hash& key) const {
  return folder_ / fmt::format("{:03x}.code", key.prefix() % kFiles);
}

std::optional<std::string> Cache::find(const Hash& name) const {
  if (folder_.empty()) return std::nullopt;
  const Hash key = key_for(name);
  const std::string records = read_records(file_for(key));
  for (ByteReader in(records); !in.done();) {
    const bool matches = in.hash() == key;
    if (const std::string_view value = in.sized(); matches) return std::string(value);
  }
  return std::nullopt;
}

void Cache::store(const Hash& name, std::string_view value) const {
  if (folder_.empty()) return;
  const Hash key = key_for(name);
  ByteWriter out;
  out.hash(key);
  out.sized(value);
  const std::string records = read_records(file_for(key));
  for (ByteReader in(records); !in.done();) {
    const Hash old_key = in.hash();
    const std::string_view old_value = in.sized();
    if (old_key == key || out.size() + old_value.size() > kMaxFileBytes) continue;
    out.hash(old_key);
    out.sized(old_value);
  }
  try {
    replace_file(file_for(key),
                 fmt::format("{}{}", checksum_of(file_for(key), out.view()).view(), out.view()));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next compiler makes the code again.
  }
}

}  // namespace lazuli::codegen
