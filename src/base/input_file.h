// A regular file that is read in pieces, long after it was named. Thread-safe.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <span>

#include "base/descriptor.h"

namespace lazuli {

class InputFile {
 public:
  // One that `stays_open` can be read even after it is replaced or removed. Throws Error.
  InputFile(std::filesystem::path path, bool stays_open);

  [[nodiscard]] uint64_t size_bytes() const { return size_bytes_; }
  // Gives fewer bytes than fit only at the end. Throws Error, also if the path now leads to another file.
  size_t read(uint64_t offset, std::span<char> buffer) const;

 private:
  std::filesystem::path path_;
  Descriptor descriptor_;
  dev_t device_ = 0;
  ino_t inode_ = 0;
  uint64_t size_bytes_ = 0;
};

}  // namespace lazuli
