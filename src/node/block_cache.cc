#include "node/block_cache.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/bytes.h"
#include "base/file.h"
#include "worker/packed_blocks.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagic = "LZBC";
constexpr uint64_t kVersion = 1;

std::vector<code::BlockView> parse_file(std::string_view contents) {
  ByteReader in(contents);
  if (in.raw(kMagic.size()) != kMagic || in.varint() != kVersion) throw Error("it has another format");
  return worker::unpack_blocks(in.rest());
}

}  // namespace

BlockCache::BlockCache(fs::path folder) : folder_(std::move(folder)) {
  if (folder_.empty()) return;
  std::error_code ignored;
  fs::create_directories(folder_, ignored);
  std::multimap<fs::file_time_type, fs::path> by_age;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, ignored)) {
    by_age.emplace(entry.last_write_time(ignored), entry.path());
  }
  for (const auto& [age, path] : by_age) {
    try {
      index(Hash::from_hex(path.filename().string()), read_file(path));
    } catch (const Error& error) {
      spdlog::warn("removing {} from the block cache: {}", path.string(), error.what());
      fs::remove(path, ignored);
    }
  }
}

void BlockCache::index(const Hash& name, std::string_view contents) {
  for (const code::BlockView& entry : parse_file(contents)) files_by_block_[entry.first] = name;
  files_.push_back({name, contents.size()});
  bytes_ += contents.size();
  while (bytes_ > kMaxBytes) remove(files_.front().name);
}

void BlockCache::remove(Hash name) {
  absl::erase_if(files_by_block_, [&](const auto& entry) { return entry.second == name; });
  const auto file = std::ranges::find(files_, name, &File::name);
  bytes_ -= file->bytes;
  files_.erase(file);
  std::error_code ignored;
  fs::remove(path_of(name), ignored);
}

void BlockCache::read(std::span<const Hash> hashes,
                      const std::function<bool(std::span<const code::BlockView>)>& found) {
  const absl::flat_hash_set<Hash> wanted(hashes.begin(), hashes.end());
  std::set<Hash> names;
  for (const Hash& hash : hashes) {
    if (const auto file = files_by_block_.find(hash); file != files_by_block_.end())
      names.insert(file->second);
  }
  for (const Hash& name : names) {
    try {
      const std::string contents = read_file(path_of(name));
      std::vector<code::BlockView> entries = parse_file(contents);
      std::erase_if(entries, [&](const code::BlockView& entry) { return !wanted.contains(entry.first); });
      if (!found(entries)) throw Error("a block does not match its hash");
    } catch (const Error& error) {
      spdlog::warn("removing {} from the block cache: {}", path_of(name).string(), error.what());
      remove(name);
    }
  }
}

void BlockCache::write(std::span<const code::BlockView> blocks) {
  if (folder_.empty() || blocks.empty()) return;
  ByteWriter head;
  head.raw(kMagic);
  head.varint(kVersion);
  const std::string contents = worker::pack_blocks(head.view(), blocks);
  ByteWriter hashes;
  for (const auto& [hash, bytes] : blocks) hashes.hash(hash);
  const Hash name = Hash::of(hashes.view());
  if (contents.size() > kMaxBytes || std::ranges::find(files_, name, &File::name) != files_.end()) return;
  try {
    replace_file(path_of(name), contents);
    index(name, contents);
  } catch (const Error& error) {
    spdlog::warn("cannot cache blocks: {}", error.what());
  }
}

}  // namespace lazuli::node
