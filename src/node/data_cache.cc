#include "node/data_cache.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "base/file.h"
#include "base/input_file.h"
#include "store/limits.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

constexpr size_t kHashDigits = 2 * sizeof(Hash);

size_t fingerprint_of(const std::string& bytes) { return absl::Hash<std::string>()(bytes); }

}  // namespace

DataCache::DataCache(store::NodeLink& store, fs::path folder) : store_(store), folder_(std::move(folder)) {
  std::error_code ignored;
  std::multimap<fs::file_time_type, fs::path> by_age;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, ignored))
    by_age.emplace(entry.last_write_time(ignored), entry.path());
  for (const auto& [age, path] : by_age) {
    try {
      const std::string name = path.filename();
      add({{Hash::from_hex(name.substr(0, kHashDigits)), Hash::from_hex(name.substr(kHashDigits))},
           std::min<uint64_t>(fs::file_size(path), store::kChunkBytes)});
    } catch (const std::exception&) {
      fs::remove(path, ignored);
    }
  }
}

void DataCache::read(const Hash& job, const store::DataVersion& data, uint64_t index, const Done& done,
                     const Source& source) {
  const uint64_t offset = std::min(index * store::kChunkBytes, data.size_bytes());
  const Done checked = [done, size = std::min(data.size_bytes() - offset, store::kChunkBytes)](
                           std::optional<std::string> bytes) {
    done(bytes && bytes->size() == size ? std::move(bytes) : std::nullopt);
  };
  get(job, data, data.hash(),
      [this, job, data, index, checked, source](const std::optional<std::string>& bytes) {
        store::Manifest manifest;
        if (!bytes || !manifest.ParseFromString(*bytes)) return checked(std::nullopt);
        if (index >= static_cast<uint64_t>(manifest.chunks_size())) return checked(manifest.tail());
        get(job, data, manifest.chunks(static_cast<int>(index)), checked, source);
      },
      {});
}

void DataCache::get(const Hash& job, const store::DataVersion& data, const std::string& hash, Done done,
                    const Source& source) {
  const Name name = name_of(data, hash);
  if (std::optional<std::string> bytes = load(name)) return done(std::move(bytes));
  if (source) {
    return source(hash, [this, job, data, hash, done = std::move(done)](std::optional<std::string> bytes) {
      bytes ? done(std::move(bytes)) : get(job, data, hash, done, {});
    });
  }
  awaited_[name].emplace_back([done = std::move(done), wait = store_.share_wait(job)](
                                  std::optional<std::string> bytes) { done(std::move(bytes)); });
  if (awaited_[name].size() > 1) return;
  store_.read_data(job, data, hash, [this, name](const std::optional<std::string>& bytes) {
    if (bytes) save(name, *bytes);
    const auto waiting = awaited_.extract(name);
    for (const Done& each : waiting.mapped()) each(bytes);
  });
}

DataCache::Name DataCache::name_of(const store::DataVersion& data, const std::string& hash) {
  return {Hash::from_bytes(data.folder()), Hash::from_bytes(hash)};
}

std::optional<std::string> DataCache::find(const store::DataVersion& data, const std::string& hash) {
  return load(name_of(data, hash));
}

bool DataCache::accept(const store::DataVersion& data, const std::string& hash, const std::string& bytes) {
  const Name name = name_of(data, hash);
  if (Hash::of(bytes) != name.second) return false;
  save(name, bytes);
  return true;
}

std::optional<std::string> DataCache::load(const Name& name) {
  const auto found = by_name_.find(name);
  if (found == by_name_.end()) return std::nullopt;
  File& file = *found->second;
  try {
    std::string bytes(file.bytes, '\0');
    bytes.resize(InputFile(path_of(name), /*stays_open=*/true).read(0, bytes));
    const size_t fingerprint = fingerprint_of(bytes);
    if (file.fingerprint != fingerprint && Hash::of(bytes) != name.second)
      throw Error("it does not match its hash");
    file.fingerprint = fingerprint;
    files_.splice(files_.end(), files_, found->second);
    return bytes;
  } catch (const Error& error) {
    spdlog::warn("removing {} from the data cache: {}", name.second.hex(), error.what());
    remove(name);
    return std::nullopt;
  }
}

void DataCache::save(const Name& name, const std::string& bytes) {
  if (folder_.empty() || by_name_.contains(name)) return;
  try {
    if (fs::create_directories(folder_)) fs::permissions(folder_, fs::perms::owner_all);
    const auto fits = [&] {
      return bytes_ + bytes.size() + store::kReserveBytes <=
             std::min(kMaxBytes, fs::space(folder_).available);
    };
    while (!files_.empty() && !fits()) remove(files_.front().name);
    if (!fits()) return;
    replace_file(path_of(name), bytes);
    add({name, bytes.size(), fingerprint_of(bytes)});
  } catch (const std::exception& error) {
    spdlog::warn("cannot cache data: {}", error.what());
  }
}

// The job tries again in a moment, and the node must not stand still meanwhile.
void DataCache::give_way() {
  constexpr int kMostFiles = 256;
  for (int count = 0; count < kMostFiles && !files_.empty(); ++count) remove(files_.front().name);
}

void DataCache::add(const File& file) {
  by_name_[file.name] = files_.insert(files_.end(), file);
  bytes_ += file.bytes;
  watch_deletions();
}

void DataCache::remove(Name name) {
  const auto file = by_name_.extract(name).mapped();
  bytes_ -= file->bytes;
  files_.erase(file);
  std::error_code ignored;
  fs::remove(path_of(name), ignored);
}

void DataCache::watch_deletions() {
  if (files_.empty() || std::exchange(is_watching_, true)) return;
  std::set<Hash> folders;
  for (const File& file : files_) folders.insert(file.name.first);
  store_.find_gone_data({folders.begin(), folders.end()}, [this](const std::vector<Hash>& found) {
    const std::set gone(found.begin(), found.end());
    for (auto file = files_.begin(); file != files_.end();) {
      if (const Name name = file++->name; gone.contains(name.first)) remove(name);
    }
    is_watching_ = false;
    watch_deletions();
  });
}

fs::path DataCache::path_of(const Name& name) const {
  return folder_ / (name.first.hex() + name.second.hex());
}

}  // namespace lazuli::node
