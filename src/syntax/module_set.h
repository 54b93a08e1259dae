// All the modules of one program, parsed, with their top-level scopes. Not thread-safe.
//
// A user's module imports another of the user's if there is one, and else the library's. The library imports
// only itself, and its Lazuli.* modules are hidden from users. Lazuli.Builtin is always loaded: the compiler
// finds every name that it relies on among that module's exports.
//
// Note [Cycles of imports]
// An import with {-# SOURCE #-} may name a module that is loaded later. GHC reads what that exports from an
// .hs-boot file, which could disagree with the module. Here the import gets the module's own entities, those
// with declared types, and none of its instances. So nothing is taken on trust. Nor does it get what has a
// fixity, which that file may or may not repeat.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "syntax/module.h"

namespace lazuli::syntax {

class ModuleSet {
 public:
  using Finder = std::function<std::optional<SourceFile>(const std::string& module)>;

  ModuleSet(Finder find_user_module, Finder find_library_module);

  // Each loads a module and all that it imports.
  Module* load_main(SourceFile file);
  Module* load_library(std::string_view name);

  // Each comes after those that it imports, but for SOURCE imports. The first defines lists, tuples and
  // functions.
  [[nodiscard]] const std::vector<Module*>& modules() const { return modules_; }

  [[nodiscard]] const Scope& builtins() const { return builtin_->exports; }
  Entity* builtin_value(std::string_view name) { return builtin(Namespace::Value, name); }
  Entity* builtin_type(std::string_view name) { return builtin(Namespace::Type, name); }

  // For messages: a well-known module of the library that exports this value, or nothing.
  std::string_view exporter_of(Name name);

  Arena& arena() { return arena_; }

 private:
  Entity* builtin(Namespace space, std::string_view name);
  const Module* find(const Import& import, bool from_library);
  Module* parse(SourceFile file);
  void load(Module& module);

  Finder find_user_module_;
  Finder find_library_module_;
  Arena arena_;
  std::vector<Module*> modules_;
  const Module* builtin_ = nullptr;
  absl::flat_hash_map<Name, Module*> user_modules_;  // Null for a name that the user has no module of.
  absl::flat_hash_map<Name, Module*> library_modules_;
  std::vector<const Module*> loading_;
  std::vector<Module*> promised_;  // Only SOURCE imports have named them so far.
  size_t user_files_ = 0;
  size_t user_bytes_ = 0;
};

}  // namespace lazuli::syntax
