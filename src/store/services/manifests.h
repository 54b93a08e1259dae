// Reads the records of modules as whole pushes, for one request. One thread, straight after catching up. All
// throw StoreError.
//
// A push writes a record for each of its modules, so its manifest is just those. Earlier releases wrote less:
//
//     up to 0.5.0   `push FILE` wrote that module alone. It is read as the push before it, with that file
//                   replaced. Only stamps say which of several such files came first
//     up to 0.4.0   There were no seals. A package's name is known only from its hidden modules
//     up to 0.2.0   Imports were not recorded
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "store/services/module_records.h"

namespace lazuli::store {

class Manifests {
 public:
  explicit Manifests(ModuleRecords& records) : records_(records) {}

  // Appends the answer, and those of its manifests that are not there yet.
  packages::Answers::Answer& answer(const packages::Questions::Question& question,
                                    packages::Answers& answers);

 private:
  struct Draft {
    const ModuleRecord* head;  // It has the package's name, number and Cabal file.
    std::vector<const ModuleRecord*> modules;
  };

  const ModuleRecord& load(const std::string& name, uint64_t version);
  const ModuleRecord* last_packaged(const std::string& name, uint64_t below,
                                    uint64_t until_unix_ms = UINT64_MAX);
  Draft written(const ModuleRecord& record);
  Draft with_left_out(const ModuleRecord& record);
  const ModuleRecord* displacer_of(const ModuleRecord& folder, uint64_t until_unix_ms);
  const ModuleRecord* seal_with(const ModuleRecord& module, uint64_t until_unix_ms);
  bool has_importer(const ModuleRecord& module, uint64_t until_unix_ms);
  std::optional<Draft> push_before_file(const ModuleRecord& file);
  void replace_files(Draft& draft, uint64_t until_unix_ms);
  Draft draft_of(const ModuleRecord& record, bool is_newest);
  const ModuleRecord& heir_of(const ModuleRecord& newest);
  void guess_imports(const ModuleRecord& importer, packages::Manifest& manifest);
  packages::Manifest manifest_of(const ModuleRecord& record, bool is_newest);

  ModuleRecords& records_;
  std::map<std::pair<std::string, uint64_t>, ModuleRecord> loaded_;
  std::map<std::tuple<std::string, uint64_t, uint64_t>, const ModuleRecord*> displacers_;
  std::map<std::tuple<std::string, uint64_t, bool>, uint32_t> places_of_pushes_;
  std::map<std::string, uint32_t> places_by_bytes_;
};

}  // namespace lazuli::store
