// Pushed modules. One thread. All throw StoreError.
//
// A version is a write-once record of one text, ranked by its number, and the newest is the highest that a
// majority holds. A name's owner, and each number's text, are decided once. A job copies the texts that it
// resolved, so no later push can change it.
//
// A version also records the versions that it imported when it was pushed. A pin fixes those too, so a pinned
// module means the same for ever. A program has one module of each name, so pins can conflict.
#pragma once

#include <map>
#include <random>
#include <string>
#include <vector>

#include "store/services/code_service.h"
#include "store/services/job_records.h"

namespace lazuli::store {

class ModuleService {
 public:
  using Pins = google::protobuf::RepeatedPtrField<ModuleVersion>;

  ModuleService(Executor& executor, std::mt19937_64& random, Ledger& ledger, Merger& merger, Quorum& quorum,
                CodeService& code, WallClock clock)
      : executor_(executor),
        random_(random),
        ledger_(ledger),
        merger_(merger),
        quorum_(quorum),
        code_(code),
        clock_(std::move(clock)) {}

  // Appends the pushed modules that the program needs. One that is nowhere is left for the compiler to
  // report.
  Task<> resolve(Program& program, const Pins& pins);
  Task<Reply> push(Asker asker, const Source& source);
  // Version 0 is the newest.
  Task<Reply> get(const std::string& name, uint64_t version);
  Task<Reply> list(const std::string& name);

 private:
  // What a pin demands of one name.
  struct Demand {
    std::string pin;
    Source source;  // Of version 0 for the library's module.
  };
  using Demands = std::map<std::string, Demand>;

  Demands demands_of(const Pins& pins);
  // The version, and then all the pushed modules that it imports.
  std::vector<ModuleRecord> load_with_imports(const std::string& name, uint64_t version);
  std::optional<ModuleRecord> load_as_of(const std::string& name, uint64_t unix_ms);
  ModuleRecord load(const std::string& name, uint64_t version);
  Task<> catch_up();
  // The lowest number from `first` on that no other content has.
  Task<uint64_t> claim_number(const std::string& name, uint64_t first, std::string content);
  // Summaries, oldest first.
  std::vector<Record> versions_of(const std::string& name);
  ModuleRecord load(const Record& summary);

  Executor& executor_;
  std::mt19937_64& random_;
  Ledger& ledger_;
  Merger& merger_;
  Quorum& quorum_;
  CodeService& code_;
  const WallClock clock_;
};

}  // namespace lazuli::store
