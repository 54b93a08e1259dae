// Finds pushed modules. One thread. All throw StoreError.
//
// A version is a write-once record of one text, ranked by its number, and the newest is the highest that a
// majority holds. A name's owner, and each number's text, are decided once. A job copies the texts that it
// resolved, so no later push can change it. A version is written back before it is shown or imported.
//
// A version also records the versions that it imported when it was pushed. A pin fixes those too, so a pinned
// module means the same for ever. A program has one module of each name, so pins can conflict.
//
// The modules of a package count only once the last of them has been written, after the others. No file
// of a job replaces what they import, and no other package what a module imports from a package.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "store/records/quorum.h"
#include "store/services/compiler.h"

namespace lazuli::store {

// Of the record of a version that was pushed with other modules.
std::string key_in_package(const std::string& name, uint64_t version);

class ModuleService {
 public:
  using Pins = google::protobuf::RepeatedPtrField<ModuleVersion>;

  ModuleService(Ledger& ledger, Merger& merger, Quorum& quorum, const Compiler& compiler)
      : ledger_(ledger), merger_(merger), quorum_(quorum), compiler_(compiler) {}

  // Appends the pushed modules that the program needs. One that is nowhere is left for the compiler to
  // report. The client's files come before all but pins, so this stops and returns the modules that pushed
  // ones import, if the client has not yet looked for those.
  Task<std::vector<std::string>> resolve(Prepare& request);
  // Version 0 is the newest.
  Task<Reply> get(const std::string& name, uint64_t version);
  Task<Reply> list(const std::string& name);

  // Brings this replica up to what a majority holds. The next two are right only straight after it.
  Task<> catch_up();
  ModuleRecord load(const std::string& name, uint64_t version);
  std::optional<ModuleRecord> newest(const std::string& name);

 private:
  // What a pin demands of one name.
  struct Demand {
    std::string pin;
    Source source;          // Of version 0 for the library's module.
    bool is_named = false;  // By a pin itself, and not only imported by a pinned module.
  };
  using Demands = std::map<std::string, Demand>;
  using Sources = std::map<std::string, const Source*>;

  Task<> refuse_names_with_two_meanings(const Program& program, int own_sources, const Demands& demands);
  void keep_packages_whole(const Program& program, int own_sources, const Demands& demands);
  void check_file(const ModuleRecord& importer, const Source& file);
  void check_versions(const ModuleRecord& importer, const Sources& pushed, const Demands& demands);
  void refuse_since_hidden(const Program& program, int own_sources, const Demands& demands);
  // What the later packages that share a module with this one's hide: `routes:Config=2`, by `Config`.
  std::map<std::string, std::string> hidden_by_successors(const ModuleRecord& module);
  Demands demands_of(const Pins& pins);
  // The version, and then all the pushed modules that it imports.
  std::vector<ModuleRecord> load_with_imports(const ModuleVersion& pin, const Pins& pins);
  std::optional<ModuleRecord> load_unlisted_import(const std::string& name, const ModuleVersion& importer,
                                                   const Pins& pins);
  Record summary_of(const std::string& name, uint64_t version);
  // Summaries, newest first, also those of packages that are not whole.
  std::vector<Record> written_versions(const std::string& name);
  std::optional<Record> first_published(const std::vector<Record>& summaries);
  // Summaries, oldest first. It reads every version.
  std::vector<Record> versions_of(const std::string& name);
  // A summary for each module.
  std::vector<Record> newest_versions();
  ModuleRecord load(const Record& summary);
  std::optional<Record> last_of_package(const Record& summary);
  Task<> write_back(std::vector<Record> summaries);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  const Compiler& compiler_;
  // Those found whole, by this replica's life, their number and their hash. A life loses no module.
  std::set<std::tuple<uint64_t, uint64_t, std::string>> whole_packages_;
  std::optional<uint64_t> caught_up_life_;  // The latest in which this replica has caught up.
};

}  // namespace lazuli::store
