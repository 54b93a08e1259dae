// A Cabal file's conditions and bounds on versions, as for GHC 9.0.2 on Linux. Thread-safe. Those that take
// an item throw Error, with its position.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "syntax/cabal_layout.h"

namespace lazuli::syntax {

// Of an `if` or an `elif`. It asks for every flag that is named, in lower case.
bool condition_holds(const CabalItem& section, const std::function<bool(const std::string&)>& flag);

// From the best to the worst. Only the versions of the packages that the library follows are known.
enum class Bounds : uint8_t { Met, Unknown, Unmet };

struct NeededPackage {
  std::string package;
  Bounds bounds = Bounds::Met;
  std::string range;  // On one line. Empty if it has none.
};

std::vector<NeededPackage> dependencies_of(const CabalItem& field);

// Nothing if the range cannot be read.
std::optional<bool> is_in_range(std::string_view version, const std::string& range);

}  // namespace lazuli::syntax
