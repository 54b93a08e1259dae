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

// A process that the system refuses addresses can fail in any way, and its work is not to blame for that.
class RefusedAddresses {
 public:
  static constexpr int kExitCode = 71;

  // From now on this process exits with that code if it fails while the system refuses it addresses.
  static void watch();
  // Call it on the way to any failure. `bytes` is the size of a reservation that was refused, if one was.
  static void exit_if_so(size_t bytes = 0);
  // Whether a limit was set on a process, which may have ended if it is not yet buried. A refused library
  // aborts, and a stack that may not grow is a fault.
  static bool is_limited(pid_t process);
};

}  // namespace lazuli
