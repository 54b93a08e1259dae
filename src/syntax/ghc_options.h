// GHC's options, from a Cabal file or an OPTIONS_GHC pragma. Each is obeyed, is known to leave a program's
// meaning alone, or is refused: all functions throw Error, at the position that they are given. Thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "syntax/source.h"

namespace lazuli::syntax {

enum class WordRule : uint8_t {
  Spaces,
  SpacesAndCommas,
  SpacesOutsideQuotes,  // -DNAME="a b" is one word, and keeps its quotes.
};

// A word that begins with a quote is a Haskell string.
std::vector<std::string> split_words(std::string_view text, WordRule rule, Position position);

struct GhcOptions {
  std::vector<std::string> extensions;
  std::vector<std::string> macros;  // Each begins with -D or -U.
  std::vector<std::string> include_folders;
  bool is_checked = true;  // If not, what would be refused is passed over.

  void add(const std::vector<std::string>& options, Position position);
  void add_for_preprocessor(const std::string& option, Position position);

  [[nodiscard]] bool has_cpp() const;
};

}  // namespace lazuli::syntax
