// The modules that `push` publishes. Thread-safe. Both functions throw as read_module does.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "syntax/cabal.h"

namespace lazuli::syntax {

struct Package {
  std::vector<ModuleFile> modules;
  CabalLibrary library;                       // Empty if they are of none.
  std::vector<std::string> left_out;          // Its other modules, under their pushed names.
  std::map<std::string, std::string> unread;  // Those of a folder that could not be read, with their errors.
};

// The library of the folder's Cabal file, or else every module under the folder but Main.
Package read_package(const std::filesystem::path& folder, const std::vector<std::string>& extensions);
// One module. If the nearest Cabal file at or above it has it in its library, it is read as a part of that.
Package read_alone(const std::filesystem::path& file, const std::vector<std::string>& extensions);

}  // namespace lazuli::syntax
