// The macros that GHC and Cabal give to the C preprocessor. Thread-safe.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace lazuli::syntax {

// These two give options that begin with -D. `packages` is as in Preprocessing.
std::vector<std::string> predefined_macros(const std::map<std::string, std::string>& packages);
std::vector<std::string> cabal_macros(std::string_view package, std::string_view version);

std::string machine_header();  // MachDeps.h

}  // namespace lazuli::syntax
