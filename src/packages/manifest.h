// A push's manifest, and its names. Thread-safe.
//
// Note [Seals]
// A Cabal package is known by its owner and its name. Each push of it ends with a seal: a version, with no
// text, of the name `ada/routes`, which no module can have. It is numbered and decided as the modules are. So
// any two pushes of a package share a name, whatever their modules, and their numbers give their order.
//
// A plain folder has no name, so its seal is made from its path. But it may be moved or checked out again,
// and up to release 0.9.0 it had no seal. So its push is also replaced by any later one that has a module of
// the same name. If those were two packages after all, an import is refused that could have been served.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "packages/manifest.pb.h"

namespace lazuli::packages {

using Versions = std::map<std::string, uint64_t>;

// Its message says what the user can do about it.
struct Refusal : Error {
  using Error::Error;
};

inline std::string seal_of(const std::string& owner, const std::string& package) {
  return owner + "/" + package;
}
inline bool is_seal(std::string_view name) { return name.find('/') != std::string_view::npos; }
// These two are empty for a push that has no seal.
std::string seal_of(const std::string& owner, const CabalFile& cabal);
std::string seal_of(const Manifest& push);

const Module* find(const google::protobuf::RepeatedPtrField<Module>& modules, std::string_view name);
inline const Module* find(const Manifest& push, std::string_view name) { return find(push.modules(), name); }

// By the name that its own text spells.
const Module* find_hidden(const Manifest& push, std::string_view name);

// Its modules, and its seal if it has one.
Versions names_of(const Manifest& push);
// Empty unless the two have different versions of some name, and so cannot be in one program.
std::string disputed_name(const Manifest& one, const Manifest& other);

bool lists(const google::protobuf::RepeatedPtrField<std::string>& names, std::string_view name);

// As a pin names it.
std::string describe(const Module& module);
std::string describe_package(const Manifest& push);

}  // namespace lazuli::packages
