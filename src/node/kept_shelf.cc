#include "node/kept_shelf.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <utility>

#include "base/file.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMagicAndVersion = "LZKW\x03";
constexpr auto kShelfLife = std::chrono::days(7);

}  // namespace

KeptFile::KeptFile(fs::path path, std::shared_ptr<sched::KeptRoom> room)
    : path_(std::move(path)), work_(std::move(room)) {
  std::error_code ignored;
  if (path_.empty() || !fs::exists(path_, ignored)) return;
  try {
    load();
    saved_bytes_ = work_.records().size();
  } catch (const Error& error) {
    spdlog::warn("ignoring the rest of {}: {}", path_.string(), error.what());
  }
}

void KeptFile::load() {
  const std::string contents = read_file(path_);
  ByteReader in(contents);
  if (in.raw(kMagicAndVersion.size()) != kMagicAndVersion) throw Error("it has another format");
  while (!in.done()) {
    const std::string_view records = in.sized();
    if (in.hash() != Hash::of(records)) throw Error("a batch is damaged");
    work_.merge(records, sched::KeptWork::kMaxBytes);
  }
}

void KeptFile::save() {
  const std::string_view records = work_.records().substr(saved_bytes_);
  const bool is_first = std::exchange(saved_bytes_, work_.records().size()) == 0;
  if (path_.empty() || records.empty()) return;
  ByteWriter out;
  if (is_first) out.raw(kMagicAndVersion);
  out.sized(records);
  out.hash(Hash::of(records));
  std::ofstream file(path_, std::ios::binary | (is_first ? std::ios::trunc : std::ios::app));
  if (file << out.view() << std::flush) return;
  spdlog::warn("cannot write {}, so this job's finished work is kept only in memory", path_.string());
  path_.clear();
}

void KeptFile::remove() {
  std::error_code ignored;
  if (!path_.empty() && !work_.records().empty()) fs::remove(path_, ignored);
  path_.clear();
}

KeptShelf::KeptShelf(fs::path folder, size_t room_bytes)
    : folder_(std::move(folder)), room_(std::make_shared<sched::KeptRoom>(room_bytes)) {
  if (folder_.empty()) return;
  std::error_code ignored;
  fs::create_directories(folder_, ignored);
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, ignored)) {
    if (entry.last_write_time(ignored) + kShelfLife < fs::file_time_type::clock::now())
      fs::remove(entry, ignored);
  }
}

std::shared_ptr<KeptFile> KeptShelf::open(const Hash& key) {
  std::erase_if(open_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<KeptFile> file = open_[key].lock();
  if (!file)
    open_[key] = file = std::make_shared<KeptFile>(folder_.empty() ? fs::path{} : folder_ / key.hex(), room_);
  return file;
}

}  // namespace lazuli::node
