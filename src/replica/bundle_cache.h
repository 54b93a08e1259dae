// Compiled programs on disk, a file each. Thread-safe.
//
// Everything here can be made again, so nothing is synced, and a file that is damaged or cannot be written
// counts as a miss. It never takes the store's reserve: it holds at most half of what is free beyond that.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>

#include "base/hash.h"
#include "store/protocol.pb.h"

namespace lazuli::replica {

class BundleCache {
 public:
  BundleCache(const std::filesystem::path& folder, uint64_t max_bytes);

  [[nodiscard]] std::optional<store::Bundle> find(const Hash& key) const;
  void keep(const Hash& key, const store::Bundle& bundle);
  [[nodiscard]] bool may_be_too_large() const { return estimated_bytes_ > allowed_bytes(); }
  // Deletes the oldest files until the rest fit.
  void trim();

 private:
  void make_folders() const;
  [[nodiscard]] uint64_t allowed_bytes() const;
  [[nodiscard]] std::filesystem::path file_of(const Hash& key) const {
    return folder_ / "programs" / key.hex();
  }

  const std::filesystem::path folder_;
  const uint64_t max_bytes_;
  std::atomic<uint64_t> estimated_bytes_ = UINT64_MAX;
};

}  // namespace lazuli::replica
