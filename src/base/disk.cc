#include "base/disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/spare_disk.h"

namespace lazuli {
namespace {

constexpr size_t kBlockBytes = 4096;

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

// What a run could take if it were alone.
size_t capacity_bytes(const struct statfs& system) {
  if (system.f_blocks == 0) return SIZE_MAX;
  const size_t bytes = (system.f_blocks - (system.f_bfree - system.f_bavail)) * system.f_frsize;
  return bytes - std::min(bytes, reserved_bytes(system));
}

Descriptor make_nameless_file(const std::filesystem::path& folder) {
  Descriptor file(open(folder.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.valid() || errno != EOPNOTSUPP) return file;
  std::string path = folder / "spill-XXXXXX";
  file = Descriptor(mkostemp(path.data(), O_CLOEXEC));
  if (file.valid()) unlink(path.c_str());
  return file;
}

Descriptor make_full_file(size_t bytes) {
  Descriptor file(memfd_create("full disk", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.valid() || ftruncate(file.get(), static_cast<off_t>(bytes)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_WRITE) != 0)
    return {};
  return file;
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
  rlimit longest{};
  if (allowance_bytes == 0 || folder.empty() || getrlimit(RLIMIT_FSIZE, &longest) != 0) return {};
  std::error_code error;
  if (create_directories(folder, error)) {
    spdlog::warn("the data folder {} had gone, and has been made again", folder.string());
    permissions(folder, std::filesystem::perms::owner_all, error);
  }
  Descriptor file = make_nameless_file(folder);
  allowance_bytes = std::min(allowance_bytes, longest.rlim_cur);
  if (struct statfs system{}; file.valid() && fstatfs(file.get(), &system) == 0) {
    if (system.f_type == TMPFS_MAGIC) return {};
    if (ftruncate(file.get(), static_cast<off_t>(std::min(allowance_bytes, capacity_bytes(system)))) == 0)
      return file;
    if (errno == EFBIG) return {};
  }
  if (!error) error = {errno, std::generic_category()};
  spdlog::warn("a job cannot spill to {}: {}", folder.string(), error.message());
  return make_full_file(allowance_bytes);
}

Disk::Disk(Descriptor file) : file_(std::move(file)) {
  if (!file_.valid()) return;
  allowance_bytes_ = std::max<off_t>(lseek(file_.get(), 0, SEEK_END), 0) / kBlockBytes * kBlockBytes;
  room_bytes_ = free_[0] = allowance_bytes_;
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
    if (!transfer(pwrite, file_, bytes.data(), count, range.offset)) {
      ++refusals_;
      return std::nullopt;
    }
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

void Disk::trim() {
  constexpr size_t kUsedPerIdle = 4;
  constexpr size_t kLeastHoleBytes = size_t{64} << 10;
  const std::scoped_lock lock(mutex_);
  if (idle_bytes_ < std::max(kLeastHoleBytes, (allowance_bytes_ - room_bytes_) / kUsedPerIdle)) return;
  idle_bytes_ = 0;
  for (const auto& [offset, bytes] : free_) {
    if (bytes >= kLeastHoleBytes && fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                              static_cast<off_t>(offset), static_cast<off_t>(bytes)) == 0)
      grown_bytes_ = std::min(grown_bytes_, offset);
  }
}

bool Disk::grows_by_taking(size_t bytes) const {
  for (const auto& [offset, length] : free_) {
    if (length >= bytes) return offset + bytes > grown_bytes_;
    bytes -= length;
  }
  return true;
}

// Others that take under half of the reserve are counted as a part of it. So on a disk that holds little
// else, a run gets its whole allowance, and one that leaks fails instead of waiting.
bool Disk::has_spare_room(size_t bytes) const {
  struct statfs system{};
  if (fstatfs(file_.get(), &system) != 0) return false;
  const size_t free_bytes = system.f_bavail * system.f_frsize;
  const size_t reserve_bytes = reserved_bytes(system);
  if (system.f_blocks == 0 || free_bytes >= bytes + reserve_bytes) return true;
  const size_t taken_bytes = (system.f_blocks - system.f_bfree) * system.f_frsize;
  return free_bytes >= bytes &&
         taken_bytes <= allowance_bytes_ - room_bytes_ + idle_bytes_ + reserve_bytes / 2;
}

// From the start of the file, so that it grows no more than it must.
Disk::Ranges Disk::take(size_t bytes) {
  const std::scoped_lock lock(mutex_);
  if (bytes > room_bytes()) return {};
  if (grows_by_taking(bytes) && !has_spare_room(bytes)) {
    ++refusals_;
    return {};
  }
  room_bytes_ -= bytes;
  idle_bytes_ -= std::min(idle_bytes_, bytes);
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
  idle_bytes_ += range.bytes;
  if (const auto next = free_.extract(range.offset + range.bytes)) range.bytes += next.mapped();
  auto before = free_.lower_bound(range.offset);
  if (before != free_.begin()) --before;
  if (before != free_.end() && before->first + before->second == range.offset) range.offset = before->first;
  free_[range.offset] += range.bytes;
}

}  // namespace lazuli
