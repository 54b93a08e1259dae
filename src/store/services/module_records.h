// This replica's records of pushed modules, which are all there only straight after catching up. One thread.
// All throw StoreError.
//
// A version is a write-once record of one text, ranked by its number. The versions of one push count only
// once the last of them has been written, after the others.
// A package's last is its seal: see Note [Seals].
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "packages/manifest.h"
#include "store/records/ledger.h"

namespace lazuli::store {

// Of the record of a version that was pushed with other modules.
std::string key_in_package(const std::string& name, uint64_t version);

class ModuleRecords {
 public:
  explicit ModuleRecords(Ledger& ledger) : ledger_(ledger) {}

  ModuleRecord load(const Record& summary);
  ModuleRecord load(const std::string& name, uint64_t version);
  std::optional<ModuleRecord> newest(const std::string& name);
  // The names of the seals that may end so, such as with `/routes`.
  std::vector<std::string> seals_ending_with(const std::string& ending);

  Record summary_of(const std::string& name, uint64_t version);
  // Summaries, newest first, also those of packages that are not whole.
  std::vector<Record> written_versions(const std::string& name);
  std::optional<Record> first_published(const std::vector<Record>& summaries);
  // Summaries, oldest first. It reads every version.
  std::vector<Record> versions_of(const std::string& name);
  // A summary for each module and each seal.
  std::vector<Record> newest_versions();
  std::optional<Record> last_of_package(const Record& summary);

 private:
  void index_endings();

  Ledger& ledger_;
  // Those found whole, by this replica's life, their number and their hash. A life loses no module.
  std::set<std::tuple<uint64_t, uint64_t, std::string>> whole_packages_;
  // These follow the log, but only when they are asked. They may have names from earlier lives.
  std::map<std::string, std::set<std::string>> names_by_ending_;
  std::set<Hash> indexed_;
  LogPosition indexed_to_;
};

}  // namespace lazuli::store
