// What a Cabal file says of its package's library. Thread-safe.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "syntax/imports.h"

namespace lazuli::syntax {

struct CabalLibrary {
  std::vector<std::string> modules;  // Exposed or not.
  Lookup lookup;
};

// Conditions are decided as for GHC 9.0.2 on Linux, with each flag at its default. Throws Error.
CabalLibrary read_cabal_file(const std::filesystem::path& file);

}  // namespace lazuli::syntax
