// The C preprocessor, as GHC runs it. It forks, so the process must not have threads that use standard
// streams.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "syntax/source.h"

namespace lazuli::syntax {

// Each line of the result has the number that it had. #include looks beside the file that has it, and then in
// `folders`, and takes only what is inside one of those. Throws Error.
std::string preprocess(const SourceFile& file, std::span<const std::filesystem::path> folders);

}  // namespace lazuli::syntax
