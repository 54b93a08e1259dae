// The C preprocessor, as GHC runs it: GCC's, in its traditional mode. Thread-safe.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "syntax/source.h"

namespace lazuli::syntax {

struct Preprocessing {
  std::vector<std::string> macros;              // Each begins with -D or -U.
  std::map<std::string, std::string> packages;  // With their versions. To ask for an empty one is an error.
  std::vector<std::filesystem::path> searched;  // By #include, which with quotes looks beside the file first.
  std::vector<std::filesystem::path> allowed;   // It takes only what is inside one of these.
};

// Each line of the result has the number that it had. The result depends neither on the time nor on where the
// folders are. Throws Error.
std::string preprocess(const SourceFile& file, const Preprocessing& settings);

}  // namespace lazuli::syntax
