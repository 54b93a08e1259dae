// Whether a pushed package has a version that a Cabal file allows. Thread-safe.
#pragma once

#include <optional>
#include <string>

#include "packages/manifest.h"

namespace lazuli::packages {

// Throws Refusal if the version or a range cannot be read.
void require_readable_bounds(const CabalFile& cabal);

// For a message, with its line.
std::string describe(const VersionBound& bound);
// Such as `routes-1.2`.
std::string describe_version(const Manifest& push);

// What `cabal` asks of the push's package, if the push is not that. One with no version meets no bound.
std::optional<std::string> unmet_bound(const CabalFile& cabal, const Manifest& push);

}  // namespace lazuli::packages
