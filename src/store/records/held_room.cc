#include "store/records/held_room.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/descriptor.h"
#include "store/records/folder.h"
#include "store/records/sqlite_files.h"

namespace lazuli::store {
namespace {

constexpr off_t kIndexBytes = 32 << 10;

uint64_t size_of(const std::filesystem::path& file) {
  std::error_code absent;
  const uint64_t bytes = std::filesystem::file_size(file, absent);
  return absent ? 0 : bytes;
}

}  // namespace

HeldRoom::HeldRoom(const std::filesystem::path& database)
    : ballast_(database.parent_path() / kBallastName), database_(database), log_(database.string() + "-wal") {
  measure();
}

uint64_t HeldRoom::reported_bytes() const {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(ballast_.parent_path(), error);
  return error ? 0 : space.available;
}

uint64_t HeldRoom::available_bytes() const { return std::min(reported_bytes(), allowed_bytes_.load()); }

// To within a half, or kUnlimited if it is the reserve or cannot be told.
uint64_t HeldRoom::bytes_to_be_had() const {
  const auto is_want_of_room = [](int error) { return error == EDQUOT || error == ENOSPC; };
  const std::string path = ballast_.string() + "-trial";
  const Descriptor trial(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!trial.valid()) return is_want_of_room(errno) ? 0 : kUnlimited;
  unlink(path.c_str());
  for (uint64_t had = 0; had < kReserveBytes;) {
    const uint64_t more = std::max(had, kStepBytes);
    if (const int error = posix_fallocate(trial.get(), static_cast<off_t>(had), static_cast<off_t>(more)))
      return is_want_of_room(error) ? had : kUnlimited;
    had += more;
  }
  return kUnlimited;
}

void HeldRoom::try_quota() {
  allowed_bytes_ = reported_bytes() < kReserveBytes ? kUnlimited : bytes_to_be_had();
}

uint64_t HeldRoom::log_bytes() const { return size_of(log_); }

void HeldRoom::measure() { ballast_bytes_ = std::min(size_of(ballast_), kBallastBytes); }

void HeldRoom::take() {
  // The log's length stays, and SQLite has no lock on that file for closing it to drop.
  if (const Descriptor log(open(log_.c_str(), O_WRONLY | O_CLOEXEC)); log.valid())
    fallocate(log.get(), FALLOC_FL_KEEP_SIZE, 0, kLogBytes);
  measure();
  if (is_near_quota()) try_quota();
  const uint64_t bytes = std::min(kBallastBytes, free_bytes() / kStepBytes * kStepBytes);
  if (available_bytes() >= kReserveBytes) make_spares();
  if (bytes <= ballast_bytes_) return;
  const Descriptor ballast(open(ballast_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  // Each step by itself, since btrfs frees nothing of an allocation while a part of it is in use.
  for (uint64_t start = ballast_bytes_ / kStepBytes * kStepBytes; start < bytes; start += kStepBytes) {
    if (posix_fallocate(ballast.get(), static_cast<off_t>(start), kStepBytes) != 0) break;
  }
  measure();
  if (is_near_quota()) try_quota();
}

void HeldRoom::make_spares() const {
  if (size_of(ballast_.string() + "-shm") != 0) return;
  const auto opened = [this](const char* suffix) {
    return Descriptor(open((ballast_.string() + suffix).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  };
  fallocate(opened("-wal").get(), FALLOC_FL_KEEP_SIZE, 0, kLogBytes);
  make_log_index(ballast_);
  fallocate(opened("-shm").get(), 0, 0, kIndexBytes);
}

void HeldRoom::use_spares() const {
  for (const char* suffix : {"-wal", "-shm"}) {
    renameat2(AT_FDCWD, (ballast_.string() + suffix).c_str(), AT_FDCWD, (database_.string() + suffix).c_str(),
              RENAME_NOREPLACE);
  }
}

bool HeldRoom::give(uint64_t bytes) {
  measure();
  const uint64_t before = ballast_bytes_;
  if (before == 0) return false;
  std::error_code error;
  std::filesystem::resize_file(ballast_, before - std::min(before, bytes), error);
  // Some file systems need room to shorten a file.
  if (error) std::filesystem::remove(ballast_, error);
  measure();
  return ballast_bytes_ < before;
}

}  // namespace lazuli::store
