// The library grows, and so may gain the name of a module that was pushed before. An import of that name is
// then refused, until it is pinned or the module's owner has retired it.
#pragma once

#include <string>
#include <string_view>

namespace lazuli::packages {

// If so, no release has let it be pushed.
bool was_always_in_library(std::string_view module);

// The package in which Cabal finds a module of the library. Empty for one that only Lazuli has.
std::string_view home_package(std::string_view module);
bool is_home_package(std::string_view package);

// Of the version that retires a module.
std::string retirement_text(const std::string& module);

}  // namespace lazuli::packages
