// How much memory this process may use. Under Slurm, systemd or a container, a control group can allow far
// less than the machine has, and the kernel kills or throttles a process that goes past it.
//
// Thread-safe once made.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <vector>

namespace lazuli {

class SystemMemory {
 public:
  // `root` stands for "/" in tests.
  explicit SystemMemory(const std::filesystem::path& root = "/");

  [[nodiscard]] size_t limit_bytes() const { return limit_bytes_; }
  // Reads the kernel's counters. File caches count as free, but for tmpfs, which has no disk behind it.
  [[nodiscard]] size_t free_bytes() const;

 private:
  // A control group that allows less than the machine has. Its other members may fill it.
  struct Group {
    std::filesystem::path usage_file;
    int version = 2;
    size_t limit_bytes = 0;
  };

  std::filesystem::path machine_file_;
  size_t limit_bytes_;
  std::vector<Group> groups_;
};

// What a process holds of the machine's memory, or 0 if it has ended.
size_t resident_bytes(pid_t process);
// What it holds besides.
size_t page_table_bytes(pid_t process);

// Heaps reserve far more addresses than they use. Throws Error if the system does not allow that.
void require_address_space();

}  // namespace lazuli
