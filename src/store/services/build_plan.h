// Whether Cabal could build a push over the modules that a program gives it. One thread, straight after
// catching up.
//
// Note [Plans]
// A plan has a push of each package that is needed, directly or not, and meets the bounds of them all. A
// module that has changed since the importer was pushed, or that leads to one that has, puts its own push in
// the plan. One that has not may stand for the push that it was. Any push will do for a package from which
// nothing is imported. A plan only refuses: the modules have been chosen before.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "store/services/module_records.h"

namespace lazuli::store {

// What a name in `build-depends` may mean in a package of this owner: the owner's own, if there is one.
std::vector<ModuleRecord> newest_seals(ModuleRecords& records, const std::string& owner,
                                       const std::string& package);

// The packages that an import of the module may mean in that of `importer`: those that it needs, and those
// from which they export it again. `pushes_of` takes a record's owner, and a name in its `build-depends`.
using PushesOf = std::function<std::vector<ModuleRecord>(const std::string&, const std::string&)>;
std::set<std::string> visible_packages(const ModuleRecord& importer, const std::string& module,
                                       const PushesOf& pushes_of);

// Whether a module with no package's name could be of this one.
bool is_of_unknown_version(ModuleRecords& records, const std::string& package);

class BuildPlans {
 public:
  using Sources = std::map<std::string, const Source*>;

  // A module of version 0 is the user's own file. No bound holds against the push of a module in `pinned`.
  BuildPlans(ModuleRecords& records, Sources modules, std::set<std::string> pinned)
      : records_(records), modules_(std::move(modules)), pinned_(std::move(pinned)) {}

  // What stands in the way of a plan, for a message. The importers are of one push with a Cabal file. If that
  // is only now being made, they have no recorded imports.
  std::optional<std::string> obstacle(const std::vector<ModuleRecord>& importers);
  // Likewise, but only whether they lead to halves of two pushes. They may be of several pushes of a package.
  std::optional<std::string> mixture(const std::vector<ModuleRecord>& importers);

 private:
  class Search;
  // By a push's hash and version, and a name in its `build-depends`.
  using Owners = std::map<std::tuple<std::string, uint64_t, std::string>, std::optional<std::string>>;

  const ModuleRecord& load(const std::string& name, uint64_t version);
  // As last_version_in.
  std::optional<uint64_t> last_version(const std::string& owner, const std::string& package,
                                       const std::string& module, uint64_t at_most);
  // A seal for each Cabal file that a package of that name has had, newest first.
  const std::vector<const ModuleRecord*>& history(const std::string& package);
  // The newest seal of each user's package of that name.
  const std::vector<ModuleRecord>& namesakes(const std::string& package);
  const ModuleRecord& newest_seal(const std::string& owner, const std::string& package);  // Empty if none.

  ModuleRecords& records_;
  const Sources modules_;
  const std::set<std::string> pinned_;
  std::map<std::pair<std::string, uint64_t>, ModuleRecord> loaded_;
  std::map<std::string, std::vector<const ModuleRecord*>> histories_;
  std::map<std::pair<std::string, std::string>, std::optional<uint64_t>> last_versions_;
  std::map<std::string, std::vector<ModuleRecord>> namesakes_;
  Owners owners_;
};

}  // namespace lazuli::store
