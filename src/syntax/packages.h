// Packages: the versions of those that the library follows, and the names of hidden modules. Thread-safe.
//
// Note [Hidden modules]
// The module Config that the package `routes` does not expose has the name `routes:Config`, which no import
// can spell. Each text of the package that mentions it begins with {-# LAZULI_HIDDEN routes:Config #-}, which
// gives `Config` that meaning in its header and imports. So a program still has one module of each name, and
// a text means the same in a push, in a job and in what `get JOB` writes.
//
// A name has one owner. If another user's `routes` already has that one, the module is `routes@bob:Config`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace lazuli::syntax {

inline constexpr std::string_view kGhcVersion = "9.0.2";

using Version = std::vector<uint64_t>;

Version parse_version(std::string_view text);  // Empty if it is none.

std::vector<std::string> library_packages();
std::string_view library_version(std::string_view package);  // Empty for any other package.

bool is_package_name(std::string_view text);
bool is_module_name(std::string_view text);

// `push --skip-unsupported` publishes this text in place of a module that does not compile. So an import of
// it finds its package as usual, and the compiler gives the reason, which is one line.
std::string skipped_text(std::string_view module, std::string_view reason);
std::optional<std::string_view> reason_for_skipping(std::string_view text);

// For a hidden module.
std::string with_owner(std::string_view module, std::string_view owner);
bool is_hidden_name(std::string_view text);

// A module's name as its own text spells it.
inline std::string_view without_package(std::string_view module) {
  return module.substr(module.find(':') + 1);
}

}  // namespace lazuli::syntax
