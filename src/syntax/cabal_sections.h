// Which of a Cabal file's fields count for its library, after imports, flags and conditions. Thread-safe.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "syntax/cabal_layout.h"

namespace lazuli::syntax {

using CabalFields = std::vector<const CabalItem*>;

struct CabalSections {
  CabalFields package;  // Those before the first section.
  CabalFields library;  // In the order in which Cabal joins them.
  std::vector<std::string> inner_libraries;
  bool has_turned_flags = false;
};

// Flags keep their defaults, unless other values are needed to meet the bounds on versions. If Cabal might
// then choose values that give another library, the file is refused. What Cabal would pass over with a
// warning, though it was plainly meant for the library, is refused too. Throws Error.
CabalSections select_fields(const std::vector<CabalItem>& items, const SourceFile& file);

CabalFields named(const CabalFields& fields, std::string_view name);
bool truth_of(const CabalItem& field);

}  // namespace lazuli::syntax
