#include "base/spare_disk.h"

#include <algorithm>

namespace lazuli {

size_t reserved_bytes(const struct statfs& system) {
  constexpr size_t kMostBytes = size_t{8} << 30;
  constexpr size_t kParts = 10;
  return std::min(system.f_blocks * system.f_frsize / kParts, kMostBytes);
}

std::optional<size_t> spare_bytes(const std::filesystem::path& folder) {
  struct statfs system{};
  if (statfs(folder.c_str(), &system) != 0 || system.f_blocks == 0) return std::nullopt;
  const size_t free_bytes = system.f_bavail * system.f_frsize;
  return free_bytes - std::min(free_bytes, reserved_bytes(system));
}

}  // namespace lazuli
