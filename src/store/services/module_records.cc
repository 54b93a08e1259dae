#include "store/services/module_records.h"

#include <algorithm>

#include "store/store_error.h"

namespace lazuli::store {
namespace {

constexpr size_t kMaxLogRecords = 4096;

std::vector<Record> newest_first(std::vector<Record> versions) {
  std::ranges::sort(versions, [](const Record& one, const Record& other) { return supersedes(one, other); });
  return versions;
}

Hash package_suffix(uint64_t version) { return Hash::of(fmt::format("{}:package", version)); }

}  // namespace

std::string key_in_package(const std::string& name, uint64_t version) {
  return key_of(Kind::kModule, Hash::of(name), package_suffix(version).view());
}

// The record that publishes this one, if that has been written. A lone module publishes itself.
std::optional<Record> ModuleRecords::last_of_package(const Record& summary) {
  if (!summary.key().ends_with(package_suffix(summary.rank()).view())) return summary;
  const ModuleRecord module = load(summary);
  if (module.package_modules().empty()) return std::nullopt;
  const auto record_of = [&](const std::string& name) {
    return ledger_.scan(key_in_package(name, summary.rank()));
  };
  const std::vector<Record> last = record_of(*module.package_modules().rbegin());
  if (last.empty()) return std::nullopt;
  const std::tuple package(ledger_.life(), summary.rank(), module.package());
  if (whole_packages_.contains(package)) return last[0];
  const auto is_missing = [&](const std::string& name) { return record_of(name).empty(); };
  if (load(last[0]).package() != module.package() ||
      std::ranges::any_of(module.package_modules(), is_missing))
    return std::nullopt;
  whole_packages_.insert(package);
  return last[0];
}

std::vector<Record> ModuleRecords::written_versions(const std::string& name) {
  return newest_first(ledger_.scan(key_of(Kind::kModule, Hash::of(name))));
}

// It reads no record after the one that it finds, so a module's past does not slow it down.
std::optional<Record> ModuleRecords::first_published(const std::vector<Record>& summaries) {
  for (const Record& summary : summaries) {
    if (last_of_package(summary)) return summary;
  }
  return std::nullopt;
}

std::vector<Record> ModuleRecords::versions_of(const std::string& name) {
  std::vector<Record> versions = written_versions(name);
  std::erase_if(versions, [&](const Record& summary) { return !last_of_package(summary); });
  std::ranges::reverse(versions);
  return versions;
}

ModuleRecord ModuleRecords::load(const Record& summary) {
  std::optional<ModuleRecord> module = ledger_.get_as<ModuleRecord>(summary.key());
  if (!module) unavailable("a replica's disk is damaged");
  return std::move(*module);
}

Record ModuleRecords::summary_of(const std::string& name, uint64_t version) {
  std::vector<Record> versions = written_versions(name);
  std::erase_if(versions, [&](const Record& summary) { return summary.rank() != version; });
  if (const std::optional<Record> found = first_published(versions)) return *found;
  reject("module {} has no version {}", name, version);
}

ModuleRecord ModuleRecords::load(const std::string& name, uint64_t version) {
  return load(summary_of(name, version));
}

std::optional<ModuleRecord> ModuleRecords::newest(const std::string& name) {
  const std::optional<Record> found = first_published(written_versions(name));
  if (!found) return std::nullopt;
  return load(*found);
}

std::vector<Record> ModuleRecords::newest_versions() {
  std::map<Hash, std::vector<Record>> by_module;
  for (Record& summary : ledger_.scan(prefix_of(Kind::kModule))) {
    std::vector<Record>& versions = by_module[folder_of(summary.key())];
    versions.push_back(std::move(summary));
  }
  std::vector<Record> summaries;
  for (auto& [folder, versions] : by_module) {
    if (const std::optional<Record> found = first_published(newest_first(std::move(versions))))
      summaries.push_back(*found);
  }
  return summaries;
}

void ModuleRecords::index_endings() {
  const uint64_t life = ledger_.life();
  const uint64_t end = ledger_.contents().newest().value_or(Record()).position();
  // Most of the log is about jobs, so a long part of it takes longer than all modules do.
  const bool is_near = indexed_to_.life() == life && end < indexed_to_.position() + kMaxLogRecords;
  for (const Record& summary : is_near ? ledger_.log(indexed_to_.position(), kMaxLogRecords)
                                       : ledger_.scan(prefix_of(Kind::kModule))) {
    if (kind_of(summary.key()) != Kind::kModule || indexed_.contains(folder_of(summary.key()))) continue;
    const std::string name = load(summary).version().module();
    if (const size_t mark = name.rfind('/'); mark != std::string::npos)
      names_by_ending_[name.substr(mark)].insert(name);
    indexed_.insert(folder_of(summary.key()));
  }
  indexed_to_.set_life(life);
  indexed_to_.set_position(end);
}

std::vector<std::string> ModuleRecords::seals_ending_with(const std::string& ending) {
  index_endings();
  const auto found = names_by_ending_.find(ending);
  if (found == names_by_ending_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

}  // namespace lazuli::store
