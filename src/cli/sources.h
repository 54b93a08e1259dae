// Reads a user's source files. All throw Error.
#pragma once

#include <filesystem>

#include "store/submission.h"
#include "syntax/imports.h"

namespace lazuli::cli {

store::Source read_source(const std::filesystem::path& file, const syntax::Lookup& lookup = {});

// The modules that syntax::read_program finds.
store::Program gather_program(const std::filesystem::path& main_file, const syntax::Lookup& lookup = {});
store::Program gather_package(const std::filesystem::path& folder,
                              const std::vector<std::string>& extensions);
// Looks in the same places for what pushed modules import.
store::FindModules module_finder(std::filesystem::path main_file, syntax::Lookup lookup);

}  // namespace lazuli::cli
