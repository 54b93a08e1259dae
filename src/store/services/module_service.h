// Finds pushed modules. One thread. All throw StoreError.
//
// The newest version is the highest that a majority holds. A name's owner, and each number's text, are
// decided once. A job copies the texts that it resolved, so no later push can change it. A version is written
// back before it is shown or imported.
//
// A version also records the versions that it imported when it was pushed. A pin fixes those too, so a pinned
// module means the same for ever. A program has one module of each name, so pins can conflict.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/records/quorum.h"
#include "store/services/compiler.h"
#include "store/services/package_rules.h"

namespace lazuli::store {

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

  // Brings this replica up to what a majority holds. Its records are right only straight after it.
  Task<> catch_up();
  ModuleRecords& records() { return records_; }

 private:
  Task<> refuse_names_with_two_meanings(const Program& program, int own_sources, const PinDemands& demands);
  PinDemands demands_of(const Pins& pins);
  // The version, and then all the pushed modules that it imports.
  std::vector<ModuleRecord> load_with_imports(const ModuleVersion& pin, const Pins& pins);
  std::optional<ModuleRecord> load_unlisted_import(const std::string& name, const ModuleVersion& importer,
                                                   const Pins& pins);
  Task<> write_back(std::vector<Record> summaries);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  const Compiler& compiler_;
  ModuleRecords records_{ledger_};
  std::optional<uint64_t> caught_up_life_;  // The latest in which this replica has caught up.
};

}  // namespace lazuli::store
