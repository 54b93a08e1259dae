// The project files beside or above a Cabal file, which are not obeyed. Thread-safe.
#pragma once

#include <filesystem>
#include <string>

namespace lazuli::syntax {

// Throws Error, with the line, if one sets the package's flags, or gives it an option that changes its code.
// To lift bounds does so if they have turned a flag.
void refuse_project_settings(const std::filesystem::path& folder, const std::string& package,
                             bool has_turned_flags);

}  // namespace lazuli::syntax
