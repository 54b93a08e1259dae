// A Cabal file's conditions and bounds on versions, as for GHC 9.0.2 on Linux. Thread-safe. Both functions
// throw Error, with the item's position.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "syntax/cabal_layout.h"

namespace lazuli::syntax {

// Of an `if` or an `elif`. It asks for every flag that is named, in lower case.
bool condition_holds(const CabalItem& section, const std::function<bool(const std::string&)>& flag);

struct NeededPackage {
  std::string package;
  bool is_met = true;  // False only if the library has the package, at a version outside the bounds.
};

std::vector<NeededPackage> dependencies_of(const CabalItem& field);

}  // namespace lazuli::syntax
