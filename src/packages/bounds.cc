#include "packages/bounds.h"

#include "syntax/cabal_conditions.h"
#include "syntax/packages.h"

namespace lazuli::packages {

void require_readable_bounds(const CabalFile& cabal) {
  if (!cabal.version().empty() && syntax::parse_version(cabal.version()).empty())
    throw Refusal("the package's version cannot be read");
  for (const VersionBound& bound : cabal.bounds()) {
    if (!syntax::is_in_range("0", bound.range()).has_value())
      throw Refusal("{}: this bound cannot be read", bound.place());
  }
}

std::string describe(const VersionBound& bound) {
  return fmt::format("{}: `build-depends` has {} {}", bound.place(), bound.package(), bound.range());
}

std::string describe_version(const Manifest& push) {
  const std::string& version = push.cabal().version();
  return push.package() + (version.empty() ? ", with no record of its version" : "-" + version);
}

std::optional<std::string> unmet_bound(const CabalFile& cabal, const Manifest& push) {
  const std::string& package = push.package();
  const std::string& version = push.cabal().version();
  for (const VersionBound& bound : cabal.bounds()) {
    if (bound.package() != package) continue;
    if (version.empty() || syntax::is_in_range(version, bound.range()) != true) return describe(bound);
  }
  // Its bounds, flags and macros were settled by the library's version.
  const std::string_view assumed = syntax::library_version(package);
  if (!assumed.empty() && !version.empty() && version != assumed && lists(cabal.needs(), package))
    return fmt::format("in the package {}, {} means the library's version, {}", cabal.name(), package,
                       assumed);
  return std::nullopt;
}

}  // namespace lazuli::packages
