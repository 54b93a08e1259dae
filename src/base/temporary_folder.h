// A new folder that only its owner can read, and that goes with the object.
#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/descriptor.h"
#include "base/error.h"

namespace lazuli {

class TemporaryFolder {
 public:
  // Its path is `start` and six more characters. Throws Error.
  explicit TemporaryFolder(const std::filesystem::path& start) {
    std::string name = start.string() + "XXXXXX";
    if (mkdtemp(name.data()) == nullptr) throw Error("cannot make {}: {}", name, system_reason());
    path_ = name;
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace lazuli
