// A folder for the large parts of a simulated cluster's snapshots, for as long as it lives.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/error.h"
#include "node/blobs/vault.h"

namespace lazuli::simulation {

class ScratchVault {
 public:
  ScratchVault() = default;
  ScratchVault(const ScratchVault&) = delete;
  ScratchVault& operator=(const ScratchVault&) = delete;
  ~ScratchVault() { std::filesystem::remove_all(folder_); }

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] node::Vault::Options options(bool is_shared = true) const {
    return {.folder = folder_, .is_shared = is_shared, .has_thread = false};
  }

  // Every copy of each. By their names, so the oldest first.
  [[nodiscard]] std::vector<std::filesystem::path> files() const {
    std::vector<std::filesystem::path> found;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(folder_)) {
      if (entry.is_regular_file()) found.push_back(entry.path());
    }
    std::ranges::sort(found, {}, [](const auto& path) { return std::pair(path.filename(), path); });
    return found;
  }
  [[nodiscard]] std::vector<std::filesystem::path> copies_of(const std::filesystem::path& file) const {
    std::vector<std::filesystem::path> found = files();
    std::erase_if(found, [&](const auto& path) { return path.filename() != file.filename(); });
    return found;
  }

 private:
  // In memory if it can be, since every part is synced.
  std::filesystem::path folder_ =
      (access("/dev/shm", W_OK) == 0 ? "/dev/shm" : std::filesystem::temp_directory_path()) /
      fmt::format("lazuli-vault-{}-{}", getpid(), static_cast<const void*>(this));
};

}  // namespace lazuli::simulation
