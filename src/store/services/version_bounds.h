// Whether a pushed package has a version that a Cabal file allows. Thread-safe.
#pragma once

#include <optional>
#include <string>

#include "store/job.pb.h"

namespace lazuli::store {

// Throws StoreError if the version or a range cannot be read.
void require_readable_bounds(const CabalFile& cabal);

// For a message, with its line.
std::string describe(const VersionBound& bound);
// The same, if the module could be of that package.
std::string describe_unknown_version(const VersionBound& bound, const Source& module);

// What `cabal` asks of the package, if the version is not that. An empty version is not known, and meets no
// bound.
std::optional<std::string> unmet_bound(const CabalFile& cabal, const std::string& package,
                                       const std::string& version);

}  // namespace lazuli::store
