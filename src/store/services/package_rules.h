// Refuses an import whose newest version is not of the package that was meant. It never chooses another
// version. One thread, straight after catching up. All throw StoreError.
//
// A pushed module means the package that the import came from when it was pushed, which build_depends.h
// checks, at a version that Cabal could choose. And every importer means a package that still exposes the
// module.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "store/services/module_records.h"

namespace lazuli::store {

// What a pin demands of one name.
struct PinDemand {
  std::string pin;
  Source source;          // Of version 0 for the library's module.
  bool is_named = false;  // By a pin itself, and not only imported by a pinned module.
};
using PinDemands = std::map<std::string, PinDemand>;

class PackageRules {
 public:
  explicit PackageRules(ModuleRecords& records) : records_(records) {}

  // The sources after the first `own_sources` are pushed modules.
  void check_program(const Program& program, int own_sources, const PinDemands& demands);

  // If it is not known which package the push was of: a hidden module that its module `name` may have become.
  std::optional<Source> possible_heir(const ModuleRecord& push, const std::string& name);

 private:
  using Sources = std::map<std::string, const Source*>;                // Of version 0 for a file.
  using Importers = std::map<std::string, std::vector<ModuleRecord>>;  // By the hash of their push.

  void keep_packages_whole(const Program& program, int own_sources, const PinDemands& demands);
  void check_file(const ModuleRecord& importer, Source& file);
  void check_versions(const ModuleRecord& importer, const Sources& modules, const PinDemands& demands);
  void check_plans(const Importers& importers, const Sources& modules, const PinDemands& demands);
  void refuse_stale(const Program& program, int own_sources, const PinDemands& demands);
  // Those of its package that later pushes no longer expose, each with what became of it.
  std::map<std::string, std::string> withdrawn_since(const ModuleRecord& module);

  ModuleRecords& records_;
};

}  // namespace lazuli::store
