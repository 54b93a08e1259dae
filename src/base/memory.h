// How much memory this process may use. Under Slurm, systemd or a container, a control group can allow far
// less than the machine has, and the kernel kills a process that goes past it.
//
// Thread-safe once made.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>

namespace lazuli {

class SystemMemory {
 public:
  // `root` stands for "/" in tests.
  explicit SystemMemory(const std::filesystem::path& root = "/");

  [[nodiscard]] size_t limit_bytes() const { return limit_bytes_; }
  // Reads the kernel's counters. File caches count as free.
  [[nodiscard]] size_t free_bytes() const;

 private:
  std::filesystem::path machine_file_;
  size_t limit_bytes_;
  // Of the group with the least limit, if that is less than the machine has.
  std::filesystem::path usage_file_;
  const char* usage_key_ = nullptr;
};

// What a process holds of the machine's memory, or 0 if it has ended.
size_t resident_bytes(pid_t process);

// Heaps reserve far more addresses than they use. Throws Error if the system does not allow that.
void require_address_space();

}  // namespace lazuli
