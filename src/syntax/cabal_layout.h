// The fields and sections of a Cabal file, by the layout rules of Cabal 3.4. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "syntax/source.h"

namespace lazuli::syntax {

struct CabalItem {
  Position position;
  bool is_field = false;
  std::string name;  // In lower case.
  std::string text;  // A field's lines, or what follows a section's name.
  std::vector<CabalItem> inside;
};

// For Cabal, unlike GHC, a lone CR always ends a line.
SourceFile cabal_source(std::string name, const std::string& text);

// Throws Error, with the position.
std::vector<CabalItem> read_cabal_items(const SourceFile& file);

}  // namespace lazuli::syntax
