// A folder for the large parts of a simulated cluster's snapshots, for as long as it lives.
#pragma once

#include <unistd.h>

#include <filesystem>

#include "base/error.h"
#include "node/snapshots/vault.h"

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

 private:
  // In memory if it can be, since every part is synced.
  std::filesystem::path folder_ =
      (access("/dev/shm", W_OK) == 0 ? "/dev/shm" : std::filesystem::temp_directory_path()) /
      fmt::format("lazuli-vault-{}-{}", getpid(), static_cast<const void*>(this));
};

}  // namespace lazuli::simulation
