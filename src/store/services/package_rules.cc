#include "store/services/package_rules.h"

#include <algorithm>

#include "store/services/build_plan.h"
#include "store/services/package_identity.h"
#include "store/store_error.h"
#include "syntax/imports.h"

namespace lazuli::store {
namespace {

bool came_with(const ModuleRecord& module, const std::string& name) {
  return siblings_of(module).contains(name);
}

// The list of its imports leaves that out.
bool has_implicit_prelude(const Source& pushed) {
  try {
    return syntax::summarise_module(pushed.file_name(), pushed.text()).has_implicit_prelude;
  } catch (const Error&) {
    return false;  // The compiler reports it.
  }
}

// As as_other_package, for an importer that was pushed with `meant`, and would get `other`.
std::optional<std::string> as_stranger(const ModuleRecord& other, const ModuleRecord& meant,
                                       const ModuleRecord& importer) {
  if (other.package().empty()) return std::nullopt;
  const std::string& importer_name = importer.source().module();
  if (came_with(importer, other.source().module())) {
    if (!came_with(other, importer_name) &&
        (package_name(other).empty() || package_name(other) != package_name(importer)))
      return "a package that lacks " + importer_name;
    return as_other_package(other, importer);
  }
  const CabalFile& cabal = importer.cabal();
  const std::string name = package_name(other);
  if (!cabal.name().empty() && !name.empty() && name != package_name(meant) &&
      std::ranges::count(cabal.needs(), name) == 0)
    return "the package " + name;
  return as_other_package(other, meant);
}

// For a name that has been both pushed and the library's: see library_names.h. To retire it moves only the
// importers that are of no package.
void check_library_name(const ModuleRecord& importer, const std::string& name, bool is_pushed,
                        const PinDemands& demands) {
  if (!importer.has_imports()) return;
  const auto& versions = importer.imports().versions();
  const auto recorded = std::ranges::find(versions, name, &ModuleVersion::module);
  if (recorded != versions.end() && !is_pushed && !importer.package().empty()) {
    reject(
        "{0} imports {1}={2}, but the library has since gained that name: add --pin {1}={2}, or push its "
        "package again",
        describe(importer.source()), name, recorded->version());
  }
  const auto demand = demands.find(name);
  if (recorded == versions.end() && is_pushed && demand != demands.end() && !demand->second.is_named) {
    reject("{} imports the library's {}, but the pin {} needs {}: pin versions that agree",
           describe(importer.source()), name, demand->second.pin, describe(demand->second.source));
  }
}

void refuse_for(const std::optional<std::string>& obstacle, const std::vector<ModuleRecord>& importers) {
  if (!obstacle) return;
  std::string pins;
  for (const ModuleRecord& importer : importers) pins += " --pin " + describe(importer.source());
  reject("{}: add{}, or push versions that agree", *obstacle, pins);
}

}  // namespace

void PackageRules::check_program(const Program& program, int own_sources, const PinDemands& demands) {
  refuse_stale(program, own_sources, demands);
  keep_packages_whole(program, own_sources, demands);
}

void PackageRules::keep_packages_whole(const Program& program, int own_sources, const PinDemands& demands) {
  std::map<std::string, Source> files;
  Sources modules;
  for (int i = 0; i < program.sources_size(); ++i) {
    const Source& source = program.sources(i);
    modules[source.module()] = &source;
    if (i >= own_sources) continue;
    Source& file = files[source.module()] = source;
    file.clear_version();
    modules[source.module()] = &file;
  }
  // A file that a pin demands is a copy of that version.
  for (const auto& [name, demand] : demands) {
    if (files.erase(name) == 0) continue;
    modules.erase(name);
    if (demand.source.version() != 0) modules[name] = &demand.source;
  }
  Importers importers;
  for (int i = own_sources; i < program.sources_size(); ++i) {
    const Source& source = program.sources(i);
    if (demands.contains(source.module())) continue;
    const ModuleRecord importer = records_.load(source.module(), source.version());
    for (const std::string& name : source.imports()) {
      if (!importer.package().empty() && files.contains(name)) check_file(importer, files.at(name));
      if (!files.contains(name)) check_library_name(importer, name, modules.contains(name), demands);
    }
    if (!importer.package().empty() && files.contains("Prelude") && has_implicit_prelude(source))
      check_file(importer, files.at("Prelude"));
    importers[importer.package()].push_back(importer);
  }
  for (const auto& [name, file] : files) {
    if (file.version() == 0) continue;
    const ModuleRecord copied = records_.load(name, file.version());
    importers[copied.package()].push_back(copied);
  }
  for (const auto& [push, records] : importers) {
    for (const ModuleRecord& importer : records) check_versions(importer, modules, demands);
  }
  check_plans(importers, modules, demands);
}

// A file may only be a copy of what the package got when it was pushed, or of the newest version. The latter
// gains that number, to be judged as that version would be.
void PackageRules::check_file(const ModuleRecord& importer, Source& file) {
  Source meant;
  meant.set_module(file.module());
  for (const ModuleVersion& import : importer.imports().versions()) {
    if (import.module() != file.module()) continue;
    meant = records_.load(import.module(), import.version()).source();
    const Source newest = records_.newest(file.module()).value_or(ModuleRecord()).source();
    if (file.text() == newest.text()) return file.set_version(newest.version());
    if (file.text() == meant.text()) return;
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
// judged as the importer's. So are those of a file that is a copy.
void PackageRules::check_versions(const ModuleRecord& importer, const Sources& modules,
                                  const PinDemands& demands) {
  const Source& source = importer.source();
  std::map<std::string, uint64_t> unchecked;
  for (const ModuleVersion& import : importer.imports().versions())
    unchecked[import.module()] = import.version();
  std::vector<std::string> names(source.imports().begin(), source.imports().end());
  for (size_t i = 0; i < names.size(); ++i) {
    const auto recorded = unchecked.extract(names[i]);
    if (recorded.empty() || !modules.contains(recorded.key())) continue;
    const std::string& name = recorded.key();
    const Source& taken = *modules.at(name);
    const auto demand = demands.find(name);
    if (taken.version() == recorded.mapped() || (demand != demands.end() && demand->second.is_named))
      continue;
    const ModuleRecord meant = records_.load(name, recorded.mapped());
    if (taken.version() == 0) {
      if (!importer.package().empty() && meant.source().text() == taken.text())
        names.insert(names.end(), taken.imports().begin(), taken.imports().end());
      continue;
    }
    const ModuleRecord other = records_.load(name, taken.version());
    const bool is_own = came_with(importer, name);
    const std::optional<std::string> stranger = as_stranger(other, meant, importer);
    const bool goes_back = is_own && taken.version() < recorded.mapped();
    if (!goes_back && !stranger) continue;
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
        "{}, but {} was pushed with {}: add --pin {}, or push again the package whose "
        "{} is meant{}",
        need, describe(taken), stranger.value_or("an earlier version of it"), describe(source), name,
        is_own ? "" : ", and then " + source.module());
  }
}

// See Note [Plans].
void PackageRules::check_plans(const Importers& importers, const Sources& modules,
                               const PinDemands& demands) {
  std::set<std::string> pinned;
  for (const auto& [name, demand] : demands) {
    if (demand.is_named && modules.contains(name)) pinned.insert(name);
  }
  BuildPlans plans(records_, modules, std::move(pinned));
  std::map<std::string, std::vector<ModuleRecord>> packages;
  for (const auto& [push, records] : importers) {
    const ModuleRecord& first = records.front();
    if (first.cabal().name().empty()) continue;
    refuse_for(plans.obstacle(records), records);
    std::vector<ModuleRecord>& package = packages[seal_of(first.version().owner(), first.cabal().name())];
    package.insert(package.end(), records.begin(), records.end());
  }
  // Only a pin sets a module back. It may do so under one push of a package, and not under another.
  if (demands.empty()) return;
  for (const auto& [seal, records] : packages) {
    if (records.front().package() != records.back().package()) refuse_for(plans.mixture(records), records);
  }
}

// Once a package hides or drops a module, the newest version of that name no longer follows the package.
void PackageRules::refuse_stale(const Program& program, int own_sources, const PinDemands& demands) {
  std::map<std::string, uint64_t> unchecked;
  for (int i = own_sources; i < program.sources_size(); ++i) {
    const Source& source = program.sources(i);
    if (!demands.contains(source.module())) unchecked[source.module()] = source.version();
  }
  while (!unchecked.empty()) {
    const auto [first, version] = *unchecked.begin();
    const ModuleRecord module = records_.load(first, version);
    const std::map<std::string, std::string> withdrawn = withdrawn_since(module);
    std::set<std::string> together(module.package_modules().begin(), module.package_modules().end());
    together.insert(first);
    for (const std::string& name : together) {
      const auto taken = unchecked.find(name);
      if (taken == unchecked.end() || taken->second != version) continue;
      unchecked.erase(taken);
      if (withdrawn.contains(name)) {
        reject("{0}={1} is stale: {2}. Push a package that exposes it, or add --pin {0}={1}", name, version,
               withdrawn.at(name));
      }
      if (const std::optional<Source> heir = possible_heir(module, name)) {
        reject(
            "{0}={1} was pushed before packages' names were recorded, and the store cannot tell whether {2} "
            "has "
            "taken its place: add --pin {0}={1}, or {3} must push it again",
            name, version, describe(*heir), module.version().owner());
      }
    }
  }
}

// A push under another name, or under none, counts only if it shares a module and hides this one. The package
// may then have been renamed. A package with no name is taken to have gained that of any later push with
// which it shares a module.
std::map<std::string, std::string> PackageRules::withdrawn_since(const ModuleRecord& module) {
  const std::string package = package_name(module);
  std::map<std::string, std::string> withdrawn;
  std::set<std::string> gained_names;
  const auto compare_with = [&](const ModuleRecord& later) {
    for (const std::string& name : later.package_modules()) {
      const size_t colon = name.find(':');
      if (colon == std::string::npos) continue;
      withdrawn.emplace(name.substr(colon + 1), fmt::format("its package has since hidden it, as {}={}", name,
                                                            later.version().version()));
    }
    const std::string heir = package_name(later);
    if (heir.empty() || (!package.empty() && heir != package)) return;
    if (package.empty()) gained_names.insert(heir);
    const std::set<std::string> kept = siblings_of(later);
    for (const std::string& name : module.package_modules()) {
      if (kept.contains(name) || name.find(':') != std::string::npos) continue;
      withdrawn.emplace(name,
                        fmt::format("a later push of the package {}{} does not expose it", heir,
                                    package.empty() ? ", which took over a module that it came with," : ""));
    }
  };
  std::set<std::pair<std::string, uint64_t>> seen;
  const auto compare_above = [&](const std::string& name, uint64_t version) {
    for (const Record& summary : records_.written_versions(name)) {
      if (summary.rank() <= version) break;
      if (seen.contains({name, summary.rank()}) || !records_.last_of_package(summary)) continue;
      const ModuleRecord later = records_.load(summary);
      for (const std::string& other : later.package_modules()) seen.emplace(other, summary.rank());
      compare_with(later);
      if (is_seal(name)) break;  // The newest says all that the package exposes.
    }
  };
  for (const std::string& name : module.package_modules()) compare_above(name, module.version().version());
  // A file also shares those that it left out, though its number says nothing of theirs.
  const auto& left_out = module.cabal().left_out();
  if (!left_out.empty() && !records_.newest_ending_with(":" + module.source().module()).empty()) {
    for (const std::string& name : left_out) {
      if (const auto version = last_version_in(records_, module.version().owner(), package, name))
        compare_above(name, *version);
    }
  }
  // Every seal is later than a record from before there were any.
  if (!module.has_cabal() && !package.empty()) compare_above(seal_of(module.version().owner(), package), 0);
  for (const std::string& name : std::set(gained_names))
    compare_above(seal_of(module.version().owner(), name), 0);
  return withdrawn;
}

// The push may have been of any package of its owner. Its number says which came first only if the two share
// a module, and withdrawn_since has dealt with those.
std::optional<Source> PackageRules::possible_heir(const ModuleRecord& push, const std::string& name) {
  if (is_package_known(push)) return std::nullopt;
  for (const ModuleRecord& hidden : records_.newest_ending_with(":" + name)) {
    const auto& names = hidden.package_modules();
    const bool is_earlier = hidden.version().version() < push.version().version() &&
                            std::ranges::find_first_of(names, push.package_modules()) != names.end();
    if (hidden.version().owner() == push.version().owner() && !is_earlier) return hidden.source();
  }
  return std::nullopt;
}

}  // namespace lazuli::store
