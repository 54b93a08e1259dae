#include "node/data_cache.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/file.h"
#include "base/input_file.h"
#include "store/limits.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

size_t fingerprint_of(const std::string& bytes) { return absl::Hash<std::string>()(bytes); }

}  // namespace

DataCache::DataCache(store::NodeLink& store, fs::path folder) : store_(store), folder_(std::move(folder)) {
  std::error_code ignored;
  std::multimap<fs::file_time_type, fs::path> by_age;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, ignored))
    by_age.emplace(entry.last_write_time(ignored), entry.path());
  for (const auto& [age, path] : by_age) {
    try {
      add({Hash::from_hex(path.filename().string()),
           std::min<uint64_t>(fs::file_size(path), store::kChunkBytes)});
    } catch (const std::exception&) {
      fs::remove(path, ignored);
    }
  }
}

void DataCache::read(const Hash& job, const store::DataVersion& data, uint64_t index, const Done& done) {
  const uint64_t offset = std::min(index * store::kChunkBytes, data.size_bytes());
  const Done checked = [done, size = std::min(data.size_bytes() - offset, store::kChunkBytes)](
                           std::optional<std::string> bytes) {
    done(bytes && bytes->size() == size ? std::move(bytes) : std::nullopt);
  };
  get(job, data, data.hash(), [this, job, data, index, checked](const std::optional<std::string>& bytes) {
    store::Manifest manifest;
    if (!bytes || !manifest.ParseFromString(*bytes)) return checked(std::nullopt);
    if (index >= static_cast<uint64_t>(manifest.chunks_size())) return checked(manifest.tail());
    get(job, data, manifest.chunks(static_cast<int>(index)), checked);
  });
}

void DataCache::get(const Hash& job, const store::DataVersion& data, const std::string& hash, Done done) {
  const Hash name = Hash::of(data.folder() + hash);
  if (std::optional<std::string> bytes = load(name, hash)) return done(std::move(bytes));
  awaited_[name].push_back(std::move(done));
  if (awaited_[name].size() > 1) return;
  store_.read_data(job, data, hash, [this, name](const std::optional<std::string>& bytes) {
    if (bytes) save(name, *bytes);
    const auto waiting = awaited_.extract(name);
    for (const Done& each : waiting.mapped()) each(bytes);
  });
}

std::optional<std::string> DataCache::load(const Hash& name, const std::string& hash) {
  const auto found = by_name_.find(name);
  if (found == by_name_.end()) return std::nullopt;
  File& file = *found->second;
  try {
    std::string bytes(file.bytes, '\0');
    bytes.resize(InputFile(folder_ / name.hex(), /*stays_open=*/true).read(0, bytes));
    const size_t fingerprint = fingerprint_of(bytes);
    if (file.fingerprint != fingerprint && Hash::of(bytes).view() != hash)
      throw Error("it does not match its hash");
    file.fingerprint = fingerprint;
    files_.splice(files_.end(), files_, found->second);
    return bytes;
  } catch (const Error& error) {
    spdlog::warn("removing {} from the data cache: {}", name.hex(), error.what());
    remove(name);
    return std::nullopt;
  }
}

void DataCache::save(const Hash& name, const std::string& bytes) {
  if (folder_.empty()) return;
  try {
    if (fs::create_directories(folder_)) fs::permissions(folder_, fs::perms::owner_all);
    const auto fits = [&] {
      return bytes_ + bytes.size() + store::kReserveBytes <=
             std::min(kMaxBytes, fs::space(folder_).available);
    };
    while (!files_.empty() && !fits()) remove(files_.front().name);
    if (!fits()) return;
    replace_file(folder_ / name.hex(), bytes);
    add({name, bytes.size(), fingerprint_of(bytes)});
  } catch (const std::exception& error) {
    spdlog::warn("cannot cache data: {}", error.what());
  }
}

void DataCache::add(const File& file) {
  by_name_[file.name] = files_.insert(files_.end(), file);
  bytes_ += file.bytes;
}

void DataCache::remove(Hash name) {
  const auto file = by_name_.extract(name).mapped();
  bytes_ -= file->bytes;
  files_.erase(file);
  std::error_code ignored;
  fs::remove(folder_ / name.hex(), ignored);
}

}  // namespace lazuli::node
