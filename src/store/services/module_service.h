// Lists pushes, and supplies their modules. Clients choose among them: see Note [Locks].
// One thread. All throw StoreError.
//
// The newest version is the highest that a majority holds. A name's owner, and each number's text, are
// decided once. A job copies the texts that it resolved, so no later push can change it. A version is written
// back before it is shown or imported.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/records/quorum.h"
#include "store/services/compiler.h"
#include "store/services/module_records.h"

namespace lazuli::store {

class ModuleService {
 public:
  using Lock = google::protobuf::RepeatedPtrField<ModuleVersion>;

  ModuleService(Ledger& ledger, Merger& merger, Quorum& quorum, const Compiler& compiler)
      : ledger_(ledger), merger_(merger), quorum_(quorum), compiler_(compiler) {}

  Task<Reply> look_up(std::string user, const packages::Questions& questions);
  // Appends the lock's modules to the program, and returns them, if they have its hashes.
  Task<Reply> supply(Program& program, const Lock& lock);
  // Version 0 is the newest.
  Task<Reply> get(const std::string& name, uint64_t version);
  Task<Reply> list(const std::string& name);

  // Brings this replica up to what a majority holds. Its records are right only straight after it.
  Task<> catch_up();
  ModuleRecords& records() { return records_; }

 private:
  Task<> catch_up_for(const packages::Questions& questions);
  Task<> write_back(std::vector<Record> summaries);

  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  const Compiler& compiler_;
  ModuleRecords records_{ledger_};
  std::optional<uint64_t> caught_up_life_;  // The latest in which this replica has caught up.
};

}  // namespace lazuli::store
