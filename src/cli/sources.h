// Reads a user's source files. Both functions throw Error.
#pragma once

#include <filesystem>

#include "store/job.pb.h"
#include "syntax/imports.h"

namespace lazuli::cli {

store::Source read_source(const std::filesystem::path& file);

// The modules that syntax::read_program finds.
store::Program gather_program(const std::filesystem::path& main_file, const syntax::Lookup& lookup = {});

}  // namespace lazuli::cli
