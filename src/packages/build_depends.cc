#include "packages/build_depends.h"

#include <algorithm>

#include "packages/bounds.h"
#include "packages/library_names.h"
#include "syntax/packages.h"

namespace lazuli::packages {
namespace {

bool exposes(const Manifest& push, const std::string& name) {
  return find(push, name) != nullptr || lists(push.cabal().left_out(), name);
}

// A package may list such a name, though it cannot push it.
void check_library_import(Finder& finder, const Manifest& push, const std::string& importer,
                          const std::string& name) {
  const std::string_view home = home_package(name);
  if (home.empty() || lists(push.cabal().needs(), home)) return;
  const Finder::Visible visible = finder.visible(push, name);
  for (const std::string& package : visible.packages) {
    const auto is_it = [&](const Manifest* one) { return one->package() == package; };
    const auto has_it = [&](const Manifest* one) { return is_it(one) && exposes(*one, name); };
    if (is_home_package(package) ||
        (std::ranges::any_of(visible.pushes, is_it) && std::ranges::none_of(visible.pushes, has_it)))
      continue;
    throw Refusal(
        "{0} imports {1}, which could be of {2}, but would be the library's: if that is meant, add {3} to "
        "`build-depends`",
        importer, name, package, home);
  }
}

}  // namespace

void refuse_unknown_version(Finder& finder, const VersionBound& bound, const Module& module) {
  if (is_home_package(bound.package()) || !finder.catalogue().namesakes(bound.package()).empty()) return;
  throw Refusal(
      "{0}, but {1}, which could be of {2}, was pushed with no record of its version: push {2} with its "
      "Cabal file, or remove the bound",
      describe(bound), describe(module), bound.package());
}

Finder::Found find_in_build_depends(Finder& finder, const Manifest& push, const std::string& importer,
                                    const std::string& name) {
  const bool is_in_library = finder.catalogue().is_in_library(name);
  if (lists(push.cabal().left_out(), name)) {
    throw Refusal("{} imports its package's own {}, which {}", importer, name,
                  is_in_library ? "is a module of the library: rename or hide it"
                                : "has not been pushed with it: push that first, or the package's folder");
  }
  if (is_in_library) {
    check_library_import(finder, push, importer, name);
    return {finder.find(importer, name)};
  }
  Finder::Visible visible = finder.visible(push, name);
  std::erase_if(visible.pushes, [&](const Manifest* one) { return !exposes(*one, name); });
  if (visible.pushes.size() > 1) {
    throw Refusal("{} imports {}, which is of {}, but {} exposes it too: depend on only one", importer, name,
                  visible.pushes[0]->package(), visible.pushes[1]->package());
  }
  if (!visible.pushes.empty()) {
    const Manifest* found = visible.pushes[0];
    if (find(*found, name) == nullptr)
      throw Refusal("{0} imports {1}, which {2} lists but has not pushed: push {2} again", importer, name,
                    found->package());
    return {found, std::move(visible.forwarders)};
  }

  const Manifest* found = finder.find(importer, name);
  if (found == nullptr) return {};
  const std::string start =
      fmt::format("{} imports {}, which is of", importer, describe(*find(*found, name)));
  if (found->package().empty()) {
    for (const VersionBound& bound : push.cabal().bounds())
      refuse_unknown_version(finder, bound, *find(*found, name));
  } else if (!visible.packages.contains(found->package())) {
    throw Refusal(
        "{} the package {}, which is not in `build-depends`: add it, or push the package that is meant",
        start, found->package());
  } else if (!found->cabal().name().empty()) {
    throw Refusal("{0} {1}'s package {2}, but here {2} means another user's: rename one", start,
                  found->owner(), found->package());
  }
  return {found};
}

void check_build_depends(Finder& finder, const Manifest& push, const std::vector<const Manifest*>& imported) {
  for (const std::string& package : push.cabal().needs()) {
    std::vector<const Manifest*> meant = imported;
    std::erase_if(meant, [&](const Manifest* one) { return one->package() != package; });
    for (const Manifest* other : meant) {
      if (other->owner() == meant[0]->owner()) continue;
      throw Refusal("{0} in `build-depends` cannot mean both {1}'s package and {2}'s: rename one", package,
                    meant[0]->owner(), other->owner());
    }
    if (!meant.empty() || package == push.package() || !syntax::library_version(package).empty()) continue;
    meant = finder.packages_named(push.owner(), package);
    if (meant.size() != 1) continue;
    if (const std::optional<std::string> bound = unmet_bound(push.cabal(), *meant[0])) {
      throw Refusal("{}, but its newest push is {}: push a version of {} that fits, or mend `build-depends`",
                    *bound, describe_version(*meant[0]), package);
    }
  }
}

}  // namespace lazuli::packages
