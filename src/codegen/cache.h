// Keeps machine code on disk, under the hash of the procedure that it was made from.
//
// A key picks one of a fixed number of files, which holds its newest records up to a fixed size, so the
// folder stays under 128 MiB with no sweeping. Any number of threads and processes may share a folder. A
// race, a damaged file or a full disk only loses records.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"

namespace lazuli::codegen {

class Cache {
 public:
  // With an empty path, it keeps nothing. It finds only what was stored with the same version.
  Cache(std::filesystem::path folder, std::string version);

  [[nodiscard]] std::optional<std::string> find(const Hash& name) const;
  void store(const Hash& name, std::string_view value) const;

 private:
  [[nodiscard]] Hash key_for(const Hash& name) const { return Hash::of(version_ + name.hex()); }
  [[nodiscard]] std::filesystem::path file_for(const Hash& key) const;

  std::filesystem::path folder_;
  std::string version_;
};

}  // namespace lazuli::codegen
