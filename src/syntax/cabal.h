// What a Cabal file says of its package's library. Thread-safe.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "syntax/imports.h"

namespace lazuli::syntax {

// On a package that the library does not follow, and so for the store to check.
struct CabalBound {
  std::string package;
  std::string range;
  std::string place;  // The file's name, without its folder, and the line.
};

struct CabalLibrary {
  std::string package;
  std::string version;
  std::vector<std::string> exposed;
  std::vector<std::string> hidden;
  std::vector<std::string> needs;  // The packages in `build-depends`.
  std::vector<CabalBound> bounds;
  std::vector<std::string> reexports;  // Each with its package and a colon, if the file gives that.
  Lookup lookup;
};

// What Cabal 3.4 would build with GHC 9.0.2 on Linux. Each module has a file. Throws Error, with the line,
// for all that would make Cabal build anything else.
CabalLibrary read_cabal_file(const std::filesystem::path& file);
// Whether its section `library` lists one of the modules, under any condition. This needs only its layout.
bool may_have_module(const std::filesystem::path& file, const std::set<std::string>& names);

}  // namespace lazuli::syntax
