#include "store/testimonies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/file.h"
#include "store/encoding.h"
#include "store/records/record.h"

namespace lazuli::store {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMemoryBytes = size_t{8} << 20;

}  // namespace

Testimonies::Testimonies(fs::path folder) : folder_(std::move(folder)) {
  std::error_code error;
  for (fs::directory_iterator file(folder_, error), end; !error && file != end; file.increment(error)) {
    std::error_code unread;
    const uint64_t bytes = file->file_size(unread);
    if (unread) continue;
    try {
      file_bytes_[Hash::from_hex(file->path().filename().string())] = bytes;
      disk_bytes_ += bytes;
    } catch (const Error&) {
      // A draft that a kill has left.
      fs::remove(file->path(), unread);
    }
  }
}

std::set<Hash> Testimonies::subjects() const {
  std::set<Hash> subjects;
  for (const auto& [subject, bytes] : file_bytes_) subjects.insert(subject);
  for (const auto& [subject, testimony] : in_memory_) subjects.insert(subject);
  return subjects;
}

std::optional<Testimony> Testimonies::find(const Hash& subject) const {
  if (in_memory_.contains(subject)) return in_memory_.at(subject);
  if (!file_bytes_.contains(subject)) return std::nullopt;
  try {
    auto testimony = decode<Testimony>(read_file(folder_ / subject.hex()));
    if (testimony.subject() == subject.view() && testimony.has_epoch() && !testimony.records().empty() &&
        std::ranges::all_of(testimony.records(), is_intact))
      return testimony;
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());
  }
  return std::nullopt;
}

bool Testimonies::write(const Hash& subject, const std::string& bytes) {
  if (folder_.empty()) return false;
  try {
    fs::create_directories(folder_);
    if (disk_bytes_ + 2 * bytes.size() > fs::space(folder_).available) return false;
    replace_file(folder_ / subject.hex(), bytes, 0600);
  } catch (const std::runtime_error& error) {
    spdlog::debug("{}", error.what());
    return false;
  }
  file_bytes_[subject] = bytes.size();
  disk_bytes_ += bytes.size();
  return true;
}

void Testimonies::put(Testimony testimony) {
  const Hash subject = Hash::from_bytes(testimony.subject());
  erase(subject);
  if (write(subject, testimony.SerializeAsString())) return;
  auto& records = *testimony.mutable_records();
  const auto bulky =
      std::ranges::remove_if(records, [](const Record& each) { return is_bulky(kind_of(each.key())); });
  records.erase(bulky.begin(), bulky.end());
  Testimony small = testimony;  // A copy has none of their room.
  if (memory_bytes_ + small.ByteSizeLong() > kMaxMemoryBytes) return;
  memory_bytes_ += small.ByteSizeLong();
  in_memory_[subject] = std::move(small);
}

void Testimonies::erase(const Hash& subject) {
  if (const auto kept = in_memory_.extract(subject)) memory_bytes_ -= kept.mapped().ByteSizeLong();
  if (const auto file = file_bytes_.extract(subject)) {
    disk_bytes_ -= file.mapped();
    std::error_code ignored;
    fs::remove(folder_ / subject.hex(), ignored);
  }
}

}  // namespace lazuli::store
