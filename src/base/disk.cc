#include "base/disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace lazuli {
namespace {

constexpr size_t kBlockBytes = 4096;
// What is left for others, such as a replica: a tenth of the file system, up to this.
constexpr size_t kMostReservedBytes = size_t{8} << 30;
constexpr size_t kReservedParts = 10;

// `call` is pread or pwrite.
bool transfer(auto call, const Descriptor& file, auto* data, size_t bytes, size_t offset) {
  for (size_t done = 0; done < bytes;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(call(file.get(), data + done, bytes - done, static_cast<off_t>(offset + done)));
    if (count <= 0) return false;
    done += count;
  }
  return true;
}

}  // namespace

Disk::Extent& Disk::Extent::operator=(Extent&& other) noexcept {
  std::swap(disk_, other.disk_);
  ranges_.swap(other.ranges_);
  bytes_ = other.bytes_;
  checksum_ = other.checksum_;
  return *this;
}

Disk::Extent::~Extent() {
  if (!ranges_.empty()) disk_->give_back(ranges_);
}

bool Disk::Extent::read(char* to) const {
  size_t done = 0;
  for (const Range& range : ranges_) {
    const size_t bytes = std::min(range.bytes, bytes_ - done);
    if (!transfer(pread, disk_->file_, to + done, bytes, range.offset)) break;
    done += bytes;
  }
  if (done == bytes_ && XXH3_64bits(to, bytes_) == checksum_) return true;
  disk_->is_damaged_ = true;
  return false;
}

Descriptor Disk::make_file(const std::filesystem::path& folder, size_t allowance_bytes) {
  if (allowance_bytes == 0) return {};
  Descriptor file(open(folder.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct statfs system{};
  rlimit longest{};
  if (!file.valid() || fstatfs(file.get(), &system) != 0 || system.f_type == TMPFS_MAGIC ||
      getrlimit(RLIMIT_FSIZE, &longest) != 0)
    return {};
  const size_t bytes = std::min({allowance_bytes, longest.rlim_cur, system.f_blocks * system.f_bsize});
  if (ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) return {};
  return file;
}

Disk::Disk(Descriptor file) : file_(std::move(file)) {
  if (!file_.valid()) return;
  allowance_bytes_ = std::max<off_t>(lseek(file_.get(), 0, SEEK_END), 0) / kBlockBytes * kBlockBytes;
  add_room({0, allowance_bytes_});
}

std::optional<Disk::Extent> Disk::write(std::string_view bytes) {
  Extent extent;
  extent.disk_ = this;
  extent.ranges_ = take((std::max<size_t>(bytes.size(), 1) + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
  if (extent.ranges_.empty()) return std::nullopt;
  extent.bytes_ = bytes.size();
  extent.checksum_ = XXH3_64bits(bytes.data(), bytes.size());
  for (const Range& range : extent.ranges_) {
    const size_t count = std::min(range.bytes, bytes.size());
    if (!transfer(pwrite, file_, bytes.data(), count, range.offset)) return std::nullopt;
    bytes.remove_prefix(count);
  }
  return extent;
}

std::shared_ptr<void> Disk::freeze() {
  const std::scoped_lock lock(mutex_);
  ++freezes_;
  return {this, [](Disk* disk) {
            const std::scoped_lock thawing(disk->mutex_);
            if (--disk->freezes_ > 0) return;
            for (const Range& range : std::exchange(disk->frozen_, {})) disk->add_room(range);
            disk->frozen_bytes_ = 0;
          }};
}

bool Disk::has_spare_room() const {
  struct statfs system{};
  return fstatfs(file_.get(), &system) == 0 &&
         system.f_bavail >= std::min(system.f_blocks / kReservedParts, kMostReservedBytes / system.f_bsize);
}

// From the start of the file, so that it grows no more than it must.
Disk::Ranges Disk::take(size_t bytes) {
  const std::scoped_lock lock(mutex_);
  const bool grows = bytes + (allowance_bytes_ - grown_bytes_) > room_bytes_;
  if (bytes > room_bytes() || (grows && !has_spare_room())) return {};
  room_bytes_ -= bytes;
  Ranges ranges;
  while (bytes > 0) {
    const auto [offset, length] = *free_.begin();
    free_.erase(free_.begin());
    if (length > bytes) free_[offset + bytes] = length - bytes;
    ranges.push_back({offset, std::min(length, bytes)});
    bytes -= ranges.back().bytes;
    grown_bytes_ = std::max(grown_bytes_, offset + ranges.back().bytes);
  }
  return ranges;
}

void Disk::give_back(const Ranges& ranges) {
  const std::scoped_lock lock(mutex_);
  for (const Range& range : ranges) {
    if (freezes_ == 0) {
      add_room(range);
    } else {
      frozen_bytes_ += frozen_.emplace_back(range).bytes;
    }
  }
}

void Disk::add_room(Range range) {
  room_bytes_ += range.bytes;
  if (const auto next = free_.extract(range.offset + range.bytes)) range.bytes += next.mapped();
  auto before = free_.lower_bound(range.offset);
  if (before != free_.begin()) --before;
  if (before != free_.end() && before->first + before->second == range.offset) range.offset = before->first;
  free_[range.offset] += range.bytes;
}

}  // namespace lazuli
