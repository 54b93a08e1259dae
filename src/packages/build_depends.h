// What the imports of a push that is being made mean, by its Cabal file. One thread. Both may throw Refusal
// or Unanswered.
#pragma once

#include <string>
#include <vector>

#include "packages/finder.h"

namespace lazuli::packages {

// For a module that the push does not have itself.
Finder::Found find_in_build_depends(Finder& finder, const Manifest& push, const std::string& importer,
                                    const std::string& name);

// `imported` has the pushes that it imports from directly. It also checks the bounds on other packages.
void check_build_depends(Finder& finder, const Manifest& push, const std::vector<const Manifest*>& imported);

// A module with no Cabal file may stand for any package that is needed, and that was never pushed by name.
void refuse_unknown_version(Finder& finder, const VersionBound& bound, const Module& module);

}  // namespace lazuli::packages
