#include "store/services/module_service.h"

#include <algorithm>
#include <set>

#include "store/library_names.h"

namespace lazuli::store {
namespace {

std::string describe(const Source& source) {
  if (source.version() == 0) return fmt::format("the library's {}", source.module());
  return fmt::format("{}={}", source.module(), source.version());
}

bool came_with(const ModuleRecord& module, const std::string& name) {
  return std::ranges::count(module.package_modules(), name) > 0;
}

// Records do not name their packages. Two pushes are of one if they share a hidden module, whose name has
// the package's, or if `other` still has all that `one` exposed. Otherwise this gives one that it lacks.
std::optional<std::string> lacked_by(const ModuleRecord& other, const ModuleRecord& one) {
  std::set<std::string> kept;
  for (const std::string& name : other.package_modules())
    kept.insert({name, name.substr(name.find(':') + 1)});
  std::optional<std::string> lacked;
  for (const std::string& name : one.package_modules()) {
    const bool is_hidden = name.find(':') != std::string::npos;
    if (is_hidden && kept.contains(name)) return std::nullopt;
    if (!is_hidden && !kept.contains(name)) lacked = name;
  }
  return lacked;
}

// A pushed module of that name, when it was pushed itself.
bool may_have_imported(const ModuleRecord& module, const std::string& name) {
  return !module.has_imports() ||
         std::ranges::count(module.imports().versions(), name, &ModuleVersion::module) > 0;
}

std::vector<Record> newest_first(std::vector<Record> versions) {
  std::ranges::sort(versions, [](const Record& one, const Record& other) { return supersedes(one, other); });
  return versions;
}

Hash package_suffix(uint64_t version) { return Hash::of(fmt::format("{}:package", version)); }

}  // namespace

std::string key_in_package(const std::string& name, uint64_t version) {
  return key_of(Kind::kModule, Hash::of(name), package_suffix(version).view());
}

Task<> ModuleService::catch_up() {
  if (!co_await merger_.catch_up()) throw_uncertain();
}

// The record that publishes this one, if that has been written. A lone module publishes itself.
std::optional<Record> ModuleService::last_of_package(const Record& summary) {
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

Task<> ModuleService::write_back(std::vector<Record> summaries) {
  std::set<std::string> added;
  for (const Record& summary : std::vector(summaries)) {
    const Record last = last_of_package(summary).value_or(summary);
    if (last.key() != summary.key() && added.insert(last.key()).second) summaries.push_back(last);
  }
  co_await quorum_.write_back(summaries);
}

std::vector<Record> ModuleService::written_versions(const std::string& name) {
  return newest_first(ledger_.scan(key_of(Kind::kModule, Hash::of(name))));
}

// It reads no record after the one that it finds, so a module's past does not slow it down.
std::optional<Record> ModuleService::first_published(const std::vector<Record>& summaries) {
  for (const Record& summary : summaries) {
    if (last_of_package(summary)) return summary;
  }
  return std::nullopt;
}

std::vector<Record> ModuleService::versions_of(const std::string& name) {
  std::vector<Record> versions = written_versions(name);
  std::erase_if(versions, [&](const Record& summary) { return !last_of_package(summary); });
  std::ranges::reverse(versions);
  return versions;
}

ModuleRecord ModuleService::load(const Record& summary) {
  std::optional<ModuleRecord> module = ledger_.get_as<ModuleRecord>(summary.key());
  if (!module) unavailable("a replica's disk is damaged");
  return std::move(*module);
}

Record ModuleService::summary_of(const std::string& name, uint64_t version) {
  std::vector<Record> versions = written_versions(name);
  std::erase_if(versions, [&](const Record& summary) { return summary.rank() != version; });
  if (const std::optional<Record> found = first_published(versions)) return *found;
  if (!newest(name)) reject("{} is pinned, but no such module has been pushed", name);
  reject("module {} has no version {}", name, version);
}

ModuleRecord ModuleService::load(const std::string& name, uint64_t version) {
  return load(summary_of(name, version));
}

std::optional<ModuleRecord> ModuleService::newest(const std::string& name) {
  const std::optional<Record> found = first_published(written_versions(name));
  if (!found) return std::nullopt;
  return load(*found);
}

// For a version without a list of imports. It imported one of the other such versions, of which no more can
// come. Their stamps point to the last that was pushed before it, or if they say that none was, to the
// newest. Each stamp is one clock's, so that counts only if the order of this replica's log says the same.
// Otherwise the user must say, with a pin.
std::optional<ModuleRecord> ModuleService::load_unlisted_import(const std::string& name,
                                                                const ModuleVersion& importer,
                                                                const Pins& pins) {
  const uint64_t importer_position = summary_of(importer.module(), importer.version()).position();
  std::vector<uint64_t> candidates;
  uint64_t by_stamps = 0;
  uint64_t by_log = 0;
  for (const Record& summary : versions_of(name)) {
    const ModuleRecord module = load(summary);
    if (module.has_imports()) continue;
    candidates.push_back(summary.rank());
    if (module.version().pushed_unix_ms() <= importer.pushed_unix_ms()) by_stamps = summary.rank();
    if (summary.position() < importer_position) by_log = summary.rank();
  }
  if (candidates.empty()) return std::nullopt;
  if (by_stamps == 0) by_stamps = candidates.back();
  if (candidates.size() == 1 || by_stamps == by_log) return load(name, by_stamps);
  for (const ModuleVersion& pin : pins) {
    if (pin.module() == name) return load(name, pin.version());
  }
  reject(
      "{0}={1} was pushed before imports were recorded, and the store cannot tell which version of {2} it "
      "imported: pin {2} too, or push {0} again",
      importer.module(), importer.version(), name);
}

std::vector<ModuleRecord> ModuleService::load_with_imports(const ModuleVersion& pin, const Pins& pins) {
  const ModuleRecord pinned = load(pin.module(), pin.version());
  std::vector<ModuleRecord> modules{pinned};
  for (const ModuleVersion& import : pinned.imports().versions())
    modules.push_back(load(import.module(), import.version()));
  if (pinned.has_imports()) return modules;

  std::set<std::string> seen{pin.module()};
  for (size_t i = 0; i < modules.size(); ++i) {
    for (const auto imports = modules[i].source().imports(); const std::string& import : imports) {
      if (!seen.insert(import).second) continue;
      if (auto module = load_unlisted_import(import, pinned.version(), pins)) modules.push_back(*module);
    }
  }
  return modules;
}

ModuleService::Demands ModuleService::demands_of(const Pins& pins) {
  Demands demands;
  for (const ModuleVersion& pin : pins) {
    std::map<std::string, Source> sources;
    sources["Prelude"].set_module("Prelude");
    for (const ModuleRecord& module : load_with_imports(pin, pins)) {
      sources[module.source().module()] = module.source();
      for (const std::string& import : module.source().imports()) sources[import].set_module(import);
    }
    const std::string pin_text = describe(sources.at(pin.module()));
    for (const auto& [name, source] : sources) {
      const Demand& demand = demands.try_emplace(name, Demand{pin_text, source}).first->second;
      if (demand.source.version() == source.version()) continue;
      reject("the pins conflict: {} needs {}, but {} needs {}", demand.pin, describe(demand.source), pin_text,
             describe(source));
    }
    demands.at(pin.module()).is_named = true;
  }
  return demands;
}

// See library_names.h. Such modules can no longer be pushed, so having caught up once is enough to know of
// them. Without certainty a replica still has all that one peer holds, and a program that needs no pushed
// module runs.
Task<> ModuleService::refuse_names_with_two_meanings(const Program& program, int own_sources,
                                                     const Demands& demands) {
  std::set<std::string> settled;
  for (const Source& source : program.sources()) settled.insert(source.module());
  bool caught_up = false;
  for (int i = 0; i < program.sources_size(); ++i) {
    const Source& importer = program.sources(i);
    for (const std::string& name : importer.imports()) {
      if (settled.contains(name) || demands.contains(name) || !compiler_.in_library(name) ||
          was_always_in_library(name))
        continue;
      const uint64_t life = ledger_.life();
      if (!caught_up && (caught_up_life_ != life || !written_versions(name).empty())) {
        caught_up = true;
        if (co_await merger_.catch_up()) caught_up_life_ = life;
      }
      const std::optional<ModuleRecord> pushed = newest(name);
      if (!pushed || is_retirement(pushed->source())) {
        settled.insert(name);
      } else if (i < own_sources || may_have_imported(load(importer.module(), importer.version()), name)) {
        reject(
            "{0} imports {1}, which is in the library, but was pushed by {2} before it was. For the pushed "
            "module, add --pin {3}. For the library's, {2} or the operator must run: lazuli modules --retire "
            "{1}",
            importer.file_name(), name, pushed->version().owner(), describe(pushed->source()));
      }
    }
  }
}

void ModuleService::keep_packages_whole(const Program& program, int own_sources, const Demands& demands) {
  Sources files;
  Sources pushed;
  for (int i = 0; i < program.sources_size(); ++i)
    (i < own_sources ? files : pushed)[program.sources(i).module()] = &program.sources(i);
  // A file that a pin demands is a copy of that version.
  for (const auto& [name, demand] : demands) {
    if (files.erase(name) > 0 && demand.source.version() != 0) pushed[name] = &demand.source;
  }
  for (int i = own_sources; i < program.sources_size(); ++i) {
    const Source& source = program.sources(i);
    if (demands.contains(source.module())) continue;
    const ModuleRecord importer = load(source.module(), source.version());
    for (const std::string& name : source.imports()) {
      if (!importer.package().empty() && files.contains(name)) check_file(importer, *files.at(name));
    }
    check_versions(importer, pushed, demands);
  }
}

// Once a package hides a module, its later texts have another name, and the newest under the old one is
// stale.
void ModuleService::refuse_since_hidden(const Program& program, int own_sources, const Demands& demands) {
  std::map<std::string, uint64_t> unchecked;
  for (int i = own_sources; i < program.sources_size(); ++i) {
    const Source& source = program.sources(i);
    if (!demands.contains(source.module())) unchecked[source.module()] = source.version();
  }
  while (!unchecked.empty()) {
    const auto [first, version] = *unchecked.begin();
    const ModuleRecord module = load(first, version);
    const std::map<std::string, std::string> hidden = hidden_by_successors(module);
    for (const std::string& name : module.package_modules()) {
      const auto taken = unchecked.find(name);
      if (taken == unchecked.end() || taken->second != version) continue;
      unchecked.erase(taken);
      if (!hidden.contains(name)) continue;
      reject(
          "{0}={1} is stale: its package has since hidden it, as {2}. Expose it and push again, or add --pin "
          "{0}={1}",
          name, version, hidden.at(name));
    }
    unchecked.erase(first);
  }
}

std::map<std::string, std::string> ModuleService::hidden_by_successors(const ModuleRecord& module) {
  std::map<std::string, std::string> hidden;
  std::set<std::pair<std::string, uint64_t>> known;
  for (const std::string& sibling : module.package_modules()) {
    for (const Record& later : written_versions(sibling)) {
      if (later.rank() <= module.version().version()) break;
      if (known.contains({sibling, later.rank()}) || !last_of_package(later)) continue;
      const ModuleRecord successor = load(later);
      for (const std::string& name : successor.package_modules()) {
        known.emplace(name, later.rank());
        if (const size_t colon = name.find(':'); colon != std::string::npos)
          hidden.emplace(name.substr(colon + 1), fmt::format("{}={}", name, later.rank()));
      }
    }
  }
  return hidden;
}

// A file may only be a copy of what the package would get without it, or got when it was pushed.
void ModuleService::check_file(const ModuleRecord& importer, const Source& file) {
  Source meant;
  meant.set_module(file.module());
  for (const ModuleVersion& import : importer.imports().versions()) {
    if (import.module() != file.module()) continue;
    meant = load(import.module(), import.version()).source();
    if (file.text() == meant.text() ||
        file.text() == newest(file.module()).value_or(ModuleRecord()).source().text())
      return;
  }
  reject(
      "{} imports {}{}, which differs from the program's own {}: rename that module, or have a file for {} "
      "too",
      describe(importer.source()), describe(meant),
      came_with(importer, file.module()) ? " of its own package" : "", file.file_name(),
      importer.source().module());
}

// An import may move to a version that a pin names, that was pushed alone, or that is of the same package,
// though not to an earlier push of the importer's own. Any other must be a copy, and its imports are then
// judged as the importer's.
void ModuleService::check_versions(const ModuleRecord& importer, const Sources& pushed,
                                   const Demands& demands) {
  const Source& source = importer.source();
  std::map<std::string, uint64_t> unchecked;
  for (const ModuleVersion& import : importer.imports().versions())
    unchecked[import.module()] = import.version();
  std::vector<std::string> names(source.imports().begin(), source.imports().end());
  for (size_t i = 0; i < names.size(); ++i) {
    const auto recorded = unchecked.extract(names[i]);
    if (recorded.empty() || !pushed.contains(recorded.key())) continue;
    const std::string& name = recorded.key();
    const Source& taken = *pushed.at(name);
    const auto demand = demands.find(name);
    if (taken.version() == recorded.mapped() || (demand != demands.end() && demand->second.is_named))
      continue;
    const ModuleRecord meant = load(name, recorded.mapped());
    const ModuleRecord other = load(name, taken.version());
    const bool is_own = came_with(importer, name);
    std::optional<std::string> lacked;
    if (!is_own) lacked = lacked_by(other, meant);
    if (is_own && !came_with(other, source.module())) lacked = source.module();
    const bool goes_back = is_own && taken.version() < source.version();
    if (!goes_back && (other.package().empty() || !lacked)) continue;
    if (meant.source().text() == taken.text()) {
      names.insert(names.end(), taken.imports().begin(), taken.imports().end());
      continue;
    }
    const std::string need = fmt::format("{} imports {}{}", describe(source), describe(meant.source()),
                                         is_own ? " of its own package" : "");
    if (demand != demands.end()) {
      reject("{}, but the pin {} needs {}: pin versions that agree", need, demand->second.pin,
             describe(taken));
    }
    reject(
        "{}, but {} was pushed with a package that lacks {}: add --pin {}, or push again the package whose "
        "{} is meant{}",
        need, describe(taken), lacked.value_or(source.module()), describe(source), name,
        is_own ? "" : ", and then " + source.module());
  }
}

Task<std::vector<std::string>> ModuleService::resolve(Prepare& request) {
  Program& program = *request.mutable_program();
  const int own_sources = program.sources_size();
  const Pins& pins = request.versions();
  if (pins.size() > static_cast<int>(kMaxModules)) refuse("there are more than {} pins", kMaxModules);
  bool caught_up = !pins.empty();
  if (caught_up) co_await catch_up();
  const Demands demands = demands_of(pins);

  std::set<std::string> seen;
  for (const Source& source : program.sources()) {
    seen.insert(source.module());
    const auto found = demands.find(source.module());
    if (found == demands.end() || found->second.source.text() == source.text()) continue;
    reject("the pin {} needs {}, which differs from the program's own {}", found->second.pin,
           describe(found->second.source), source.file_name());
  }
  // The client has looked for what its own files import.
  std::set<std::string> no_file(request.no_file().begin(), request.no_file().end());
  for (const Source& source : program.sources())
    no_file.insert(source.imports().begin(), source.imports().end());
  std::vector<std::string> wanted;
  for (int i = 0; i < program.sources_size(); ++i) {
    for (const std::string& name : program.sources(i).imports()) {
      if (!seen.insert(name).second) continue;
      if (const auto found = demands.find(name); found != demands.end()) {
        if (found->second.source.version() != 0) *program.add_sources() = found->second.source;
      } else if (request.has_files() && !no_file.contains(name)) {
        wanted.push_back(name);
      } else if (!compiler_.in_library(name)) {
        if (seen.size() > 2 * kMaxModules) refuse("the program imports more than {} modules", kMaxModules);
        if (!std::exchange(caught_up, true)) co_await catch_up();
        if (const std::optional<ModuleRecord> module = newest(name))
          *program.add_sources() = module->source();
      }
      check_limits(program);
    }
  }
  if (!wanted.empty()) co_return wanted;
  // A misspelt pin would otherwise run the newest version.
  for (const ModuleVersion& pin : pins) {
    if (!seen.contains(pin.module()))
      reject("{} is pinned, but the program does not import it", pin.module());
  }
  keep_packages_whole(program, own_sources, demands);
  refuse_since_hidden(program, own_sources, demands);
  co_await refuse_names_with_two_meanings(program, own_sources, demands);
  std::vector<Record> used;
  for (int i = own_sources; i < program.sources_size(); ++i)
    used.push_back(summary_of(program.sources(i).module(), program.sources(i).version()));
  co_await write_back(used);
  co_return wanted;
}

Task<Reply> ModuleService::get(const std::string& name, uint64_t version) {
  co_await catch_up();
  const std::optional<Record> latest = first_published(written_versions(name));
  if (!latest) reject("there is no job or pushed module {}", name);
  const std::vector<Record> wanted{version == 0 ? *latest : summary_of(name, version)};
  Reply reply;
  *reply.add_pushed_sources() = load(wanted.front()).source();
  co_await write_back(wanted);
  co_return reply;
}

Task<Reply> ModuleService::list(const std::string& name) {
  co_await catch_up();
  const std::vector<Record> listed = name.empty() ? newest_versions() : versions_of(name);
  if (!name.empty() && listed.empty()) reject("no module {} has been pushed", name);
  Reply reply;
  for (const Record& summary : listed) *reply.add_modules() = load(summary).version();
  std::ranges::sort(*reply.mutable_modules(), {},
                    [](const ModuleVersion& one) { return std::pair(one.module(), one.version()); });
  co_await write_back(listed);
  co_return reply;
}

std::vector<Record> ModuleService::newest_versions() {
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

}  // namespace lazuli::store
