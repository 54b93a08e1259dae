#include "store/services/version_bounds.h"

#include <algorithm>

#include "store/store_error.h"
#include "syntax/cabal_conditions.h"
#include "syntax/packages.h"

namespace lazuli::store {

void require_readable_bounds(const CabalFile& cabal) {
  if (!cabal.version().empty() && syntax::parse_version(cabal.version()).empty())
    reject("the package's version cannot be read");
  for (const VersionBound& bound : cabal.bounds()) {
    if (!syntax::is_in_range("0", bound.range()).has_value())
      reject("{}: this bound cannot be read", bound.place());
  }
}

std::string describe(const VersionBound& bound) {
  return fmt::format("{}: `build-depends` has {} {}", bound.place(), bound.package(), bound.range());
}

std::string describe_unknown_version(const VersionBound& bound, const Source& module) {
  return fmt::format("{}, but {}={}, which could be of {}, was pushed with no record of its version",
                     describe(bound), module.module(), module.version(), bound.package());
}

std::optional<std::string> unmet_bound(const CabalFile& cabal, const std::string& package,
                                       const std::string& version) {
  for (const VersionBound& bound : cabal.bounds()) {
    if (bound.package() != package) continue;
    if (version.empty() || syntax::is_in_range(version, bound.range()) != true) return describe(bound);
  }
  // Its bounds, flags and macros were settled by the library's version.
  const std::string_view assumed = syntax::library_version(package);
  if (!assumed.empty() && !version.empty() && version != assumed &&
      std::ranges::count(cabal.needs(), package) > 0)
    return fmt::format("in the package {}, {} means the library's version, {}", cabal.name(), package,
                       assumed);
  return std::nullopt;
}

}  // namespace lazuli::store
