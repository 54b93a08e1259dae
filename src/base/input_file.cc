#include "base/input_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "base/error.h"

namespace lazuli {
namespace {

[[noreturn]] void fail(const char* verb, const std::filesystem::path& path) {
  throw Error("cannot {} {}: {}", verb, path.string(), system_reason());
}

Descriptor open_file(const std::filesystem::path& path, struct stat& status) {
  Descriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.valid() || fstat(descriptor.get(), &status) != 0) fail("open", path);
  return descriptor;
}

}  // namespace

InputFile::InputFile(std::filesystem::path path, bool stays_open) : path_(std::move(path)) {
  struct stat status{};
  Descriptor opened = open_file(path_, status);
  if (stays_open) descriptor_ = std::move(opened);
  device_ = status.st_dev;
  inode_ = status.st_ino;
  size_bytes_ = status.st_size;
}

size_t InputFile::read(uint64_t offset, std::span<char> buffer) const {
  Descriptor reopened;
  if (!descriptor_.valid()) {
    struct stat status{};
    reopened = open_file(path_, status);
    if (status.st_dev != device_ || status.st_ino != inode_)
      throw Error("cannot read {}: it has been replaced", path_.string());
  }
  const int descriptor = std::max(descriptor_.get(), reopened.get());
  size_t filled = 0;
  while (filled < buffer.size()) {
    const ssize_t size = pread(descriptor, buffer.data() + filled, buffer.size() - filled,
                               static_cast<off_t>(offset + filled));
    if (size == 0) break;
    if (size < 0 && errno != EINTR) fail("read", path_);
    filled += std::max<ssize_t>(size, 0);
  }
  return filled;
}

}  // namespace lazuli
