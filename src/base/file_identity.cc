#include "base/file_identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>

namespace lazuli {

// A new file often gets the inode number of a deleted one, so that alone would not do. A handle has the
// inode's generation too, but some containers refuse to give one.
std::string identity_of(const std::filesystem::path& file) {
  struct statx status{};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &status) == 0 &&
      (status.stx_mask & STATX_BTIME) != 0 && status.stx_btime.tv_sec != 0)
    return fmt::format("{} born {}.{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> bytes{};
  auto* handle = reinterpret_cast<file_handle*>(bytes.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount = 0;
  if (name_to_handle_at(AT_FDCWD, file.c_str(), handle, &mount, AT_SYMLINK_FOLLOW) != 0) return {};
  return {bytes.data(), sizeof(file_handle) + handle->handle_bytes};
}

}  // namespace lazuli
