// Whether a pushed package has a version that a Cabal file allows. Thread-safe.
//
// Each push in a job must allow the versions of the others. If `routes` has `units <2`, a job that imports it
// is refused once `units-2` is pushed. A pin can choose an earlier `units`, but lifts no bound.
//
// A push is checked in the same way, and its own bounds must also hold for the newest push of each package
// that it names. `allow-newer` and `allow-older` lift none: edit the bound.
//
// Each kind of bound holds for:
//
// - A pushed package: the `version` in its Cabal file.
// - A package that the library follows: the library's version. A pushed package of that name must have the
//   same.
// - A package that was never pushed by name: nothing. But a push with such a bound cannot import a module
//   that had no Cabal file, which could be of that package, nor can a dependency that needs that package.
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
