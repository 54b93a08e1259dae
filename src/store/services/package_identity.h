// What a version's record says of the package that it came with. Thread-safe, but for the use of
// ModuleRecords.
//
// A push has a package's name if it had a Cabal file. Records from before version 4 of the database do not
// say whether it had. They give the name only as a part of a hidden module's.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "store/services/module_records.h"

namespace lazuli::store {

// Empty if it has none, or if that is not known.
std::string package_name(const ModuleRecord& module);
inline bool is_package_known(const ModuleRecord& module) {
  return module.has_cabal() || !package_name(module).empty();
}

inline bool is_of_package(const ModuleRecord& module, const std::string& owner, const std::string& package) {
  return module.version().owner() == owner && package_name(module) == package;
}
// The module's newest version among those that the package pushed.
std::optional<uint64_t> last_version_in(ModuleRecords& records, const std::string& owner,
                                        const std::string& package, const std::string& module,
                                        uint64_t at_most = UINT64_MAX);

// All that its package had then, exposed or hidden. None for a module of no package.
std::set<std::string> siblings_of(const ModuleRecord& module);

// For two versions of one module. Unless `other` stands for the package of `one`, this says what it was
// pushed with, for a message.
std::optional<std::string> as_other_package(const ModuleRecord& other, const ModuleRecord& one);

}  // namespace lazuli::store
