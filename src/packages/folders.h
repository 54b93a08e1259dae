// What stands for the name of a plain folder. Thread-safe.
//
// Note [Plain folders]
// A plain folder is known by its path, which outlasts a new checkout, and by its identity in the file system,
// which outlasts a move. Its push has a seal for each, as in Note [Seals], and is replaced by any later push
// that has either. `CabalFile::folder` is the hash of the path, and then that of the identity, if there is
// one.
//
// The first push after a folder has gained a Cabal file has those seals too, beside its package's.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "packages/manifest.h"

namespace lazuli::packages {

// For `CabalFile::folder`. Throws std::filesystem::filesystem_error.
std::string name_of_folder(const std::filesystem::path& folder);

// All that a push writes, in that order. The last is seal_of().
std::vector<std::string> seals_of(const std::string& owner, const CabalFile& cabal);
// Those by which a later push replaces this one.
std::vector<std::string> seals_of(const Manifest& push);
bool have_common_seal(const std::vector<std::string>& one, const std::vector<std::string>& other);

}  // namespace lazuli::packages
