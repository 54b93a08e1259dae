#include "store/services/build_depends.h"

#include <algorithm>

#include "store/library_names.h"
#include "store/services/build_plan.h"
#include "store/services/package_identity.h"
#include "store/services/version_bounds.h"
#include "store/store_error.h"
#include "syntax/packages.h"

namespace lazuli::store {
namespace {

// A file that is pushed alone cannot import hidden modules, so it would get any others of their names.
void refuse_loss_of_hidden_imports(ModuleRecords& records, const Source& file) {
  std::vector<Record> versions = records.written_versions(file.module());
  std::erase_if(versions, [&](const Record& summary) {
    return summary.key() != key_in_package(file.module(), summary.rank());
  });
  const std::optional<Record> found = records.first_published(versions);
  if (!found) return;
  const ModuleRecord last = records.load(*found);
  const std::set<std::string> siblings = siblings_of(last);
  for (const std::string& plain : file.imports()) {
    const std::string hidden = fmt::format("{}:{}", package_name(last), plain);
    if (!siblings.contains(hidden)) continue;
    reject("{} {} the hidden {}, but {} alone would import another {}: push its package's folder",
           describe(last.source()),
           std::ranges::count(last.source().imports(), hidden) > 0 ? "imports" : "came with", hidden,
           file.file_name(), plain);
  }
}

// A file's seal speaks for its whole package, but brings none of the other modules up to date.
void refuse_exposing_by_file(ModuleRecords& records, const std::string& user, const Push& push) {
  const std::string& package = push.cabal().name();
  const std::optional<ModuleRecord> seal = records.newest(seal_of(user, package));
  const std::set<std::string> before = siblings_of(seal.value_or(ModuleRecord()));
  const auto check = [&](const std::string& name, const std::string& earlier_name) {
    if (before.contains(name) || name.find(':') != std::string::npos) return;
    const std::optional<ModuleRecord> earlier = records.newest(earlier_name);
    if (earlier && is_of_package(*earlier, user, package))
      reject("the package {} now exposes {}, which it had hidden or dropped: push its folder", package, name);
  };
  for (const Source& source : push.sources()) check(source.module(), package + ":" + source.module());
  for (const std::string& name : push.cabal().left_out()) {
    check(name, fmt::format("{}:{}", package, name));
    if (seal) check(name, name);
  }
}

// The push itself would make such a module stale: see PackageRules::withdrawn_since.
void refuse_dropped_import(const Push& push, const ModuleRecord& taken) {
  if (!package_name(taken).empty() ||
      std::ranges::count(push.cabal().left_out(), taken.source().module()) > 0)
    return;
  const auto shared =
      std::ranges::find_first_of(push.sources(), taken.package_modules(), {}, &Source::module);
  if (shared == push.sources().end()) return;
  reject(
      "{0} came with {1}, so the package {2} drops it, but still needs it: add it to the package, or first "
      "push {3} "
      "without {1}",
      describe(taken.source()), shared->module(), push.cabal().name(), taken.source().module());
}

class Dependencies {
 public:
  Dependencies(ModuleRecords& records, const std::string& user, const CabalFile& cabal)
      : records_(records), user_(user), cabal_(cabal) {
    record_.mutable_version()->set_owner(user);
    *record_.mutable_cabal() = cabal;
  }

  void check(const Source& importer, const ModuleRecord& taken) {
    const std::string& name = taken.source().module();
    const std::string& owner = taken.version().owner();
    const std::string package = package_name(taken);
    const std::set<std::string> visible = packages_for(name);
    const std::string start = fmt::format("{} imports {}, whose newest version, {},", importer.file_name(),
                                          name, taken.version().version());
    for (const std::string& other : visible) {
      if (other == package || !may_expose(other, name)) continue;
      if (visible.contains(package))
        reject("{} is of {}, but {} exposes it too: depend on only one", start, package, other);
      if (other != cabal_.name() || !package.empty())
        reject("{0} is not of the package {1}, which exposes it: push {1} again", start, other);
    }
    if (is_left_out(name) && !stands_for_own(taken, importer))
      reject("{0} is not this package's own {1}: push that first, or the package's folder", start, name);
    if (package.empty()) {
      refuse_unknown_rivals(start, taken, visible);
      return refuse_unknown_version(taken, visible);
    }
    if (!visible.contains(package))
      reject(
          "{} is of the package {}, which is not in `build-depends`: add it, or push the package that is "
          "meant",
          start, package);
    // A name in `build-depends` means one package: the user's own, if there is one.
    const bool has_own = records_.newest(seal_of(user_, package)).has_value();
    if (const std::string& meant = owners_.try_emplace(package, has_own ? user_ : owner).first->second;
        meant != owner)
      reject("{0} is of {1}'s package {2}, but here {2} means {3}'s: rename one", start, owner, package,
             meant);
    const std::string& version = taken.cabal().version();
    if (const std::optional<std::string> bound = unmet_bound(cabal_, package, version)) {
      reject("{}, but {} was pushed with {}: push a version of {} that fits, or mend `build-depends`", *bound,
             describe(taken.source()), version.empty() ? "no record of its version" : package + "-" + version,
             package);
    }
  }

  // Cabal's plan has one version of each package, which meets the bounds of all the others, whatever they
  // import. Call it after checking the imports, which say whose packages are meant.
  void check_plan() {
    std::map<std::string, std::string> versions{{seal_of(user_, cabal_.name()), cabal_.version()}};
    std::vector<std::pair<std::string, CabalFile>> unchecked{{user_, cabal_}};
    while (!unchecked.empty()) {
      const auto [owner, cabal] = std::move(unchecked.back());
      unchecked.pop_back();
      for (const std::string& package : cabal.needs()) {
        const std::optional<ModuleRecord> seal = seal_for(owner, package);
        if (!seal) continue;
        const auto [entry, is_new] = versions.emplace(seal->version().module(), seal->cabal().version());
        if (is_new) unchecked.emplace_back(seal->version().owner(), seal->cabal());
        if (const std::optional<std::string> bound = unmet_bound(cabal, package, entry->second)) {
          reject(
              "{0}, but its newest push is {1}-{2}: push a version of {1} that fits, or mend `build-depends`",
              *bound, package, entry->second);
        }
      }
    }
  }

  // The modules that the imports lead to need not be of those newest pushes.
  void check_modules(const Push& push, const Program& program) {
    BuildPlans::Sources pushed;
    for (int i = push.sources_size(); i < program.sources_size(); ++i)
      pushed[program.sources(i).module()] = &program.sources(i);
    std::vector<ModuleRecord> importers(push.sources_size(), record_);
    for (int i = 0; i < push.sources_size(); ++i) *importers[i].mutable_source() = program.sources(i);
    if (const auto obstacle = BuildPlans(records_, std::move(pushed), {}).obstacle(importers))
      reject("{}: push versions that agree, or mend `build-depends`", *obstacle);
  }

  // A package may list such a name, though it cannot push it.
  void check_library_import(const Source& importer, const std::string& name) {
    if (is_left_out(name))
      reject("{} imports its package's own {}, which is a module of the library: rename or hide it",
             importer.file_name(), name);
    const std::string_view home = home_package(name);
    if (home.empty() || std::ranges::count(cabal_.needs(), home) > 0) return;
    for (const std::string& package : packages_for(name)) {
      if (is_home_package(package) || (has_seal(package) && !may_expose(package, name))) continue;
      reject(
          "{0} imports {1}, which could be of {2}, but would be the library's: if that is meant, add {3} to "
          "`build-depends`",
          importer.file_name(), name, package, home);
    }
  }

 private:
  [[nodiscard]] bool is_left_out(const std::string& module) const {
    return std::ranges::count(cabal_.left_out(), module) > 0;
  }
  bool has_seal(const std::string& package) {
    return !records_.newest_ending_with(seal_of("", package)).empty();
  }

  bool may_expose(const std::string& package, const std::string& module) {
    return std::ranges::any_of(newest_seals(records_, user_, package),
                               [&](const ModuleRecord& seal) { return siblings_of(seal).contains(module); });
  }

  // For a module that the importer's package lists: it came with the importer, or the package has pushed it.
  bool stands_for_own(const ModuleRecord& taken, const Source& importer) {
    if (is_of_package(taken, user_, cabal_.name()) || siblings_of(taken).contains(importer.module()))
      return taken.version().owner() == user_;
    return last_version_in(records_, user_, cabal_.name(), taken.source().module()).has_value();
  }

  // The seal of what the name means in a package of this owner, unless that is in doubt.
  std::optional<ModuleRecord> seal_for(const std::string& owner, const std::string& package) {
    if (!syntax::library_version(package).empty()) return std::nullopt;
    if (std::optional<ModuleRecord> own = records_.newest(seal_of(owner, package))) return own;
    if (owner == user_ && owners_.contains(package))
      return records_.newest(seal_of(owners_.at(package), package));
    std::vector<ModuleRecord> seals = records_.newest_ending_with(seal_of("", package));
    if (seals.size() != 1) return std::nullopt;
    return std::move(seals[0]);
  }

  // A module of no known package may stand for any that is needed, and that has no seal.
  void refuse_unknown_version(const ModuleRecord& taken, const std::set<std::string>& visible) {
    for (const VersionBound& bound : cabal_.bounds()) {
      const std::string& package = bound.package();
      if (!visible.contains(package) || !is_of_unknown_version(records_, package)) continue;
      reject("{}: push {} with its Cabal file, or remove the bound",
             describe_unknown_version(bound, taken.source()), package);
    }
  }

  // Those that an import of the module may mean.
  std::set<std::string> packages_for(const std::string& module) {
    if (is_left_out(module)) return {cabal_.name()};
    return visible_packages(record_, module, [&](const std::string& owner, const std::string& package) {
      return newest_seals(records_, owner, package);
    });
  }

  // An earlier release may have stored the package that is meant, with no seal.
  void refuse_unknown_rivals(const std::string& start, const ModuleRecord& taken,
                             const std::set<std::string>& visible) {
    if (taken.package().empty()) return;
    for (const Record& summary : records_.versions_of(taken.source().module())) {
      const ModuleRecord rival = records_.load(summary);
      if (rival.has_cabal() || rival.source().text() == taken.source().text()) continue;
      if (is_package_known(rival) && !visible.contains(package_name(rival))) continue;
      if (!as_other_package(taken, rival)) continue;
      reject(
          "{} may be of another package than {}, and the store cannot tell which is in `build-depends`: push "
          "that one again, with its Cabal file",
          start, describe(rival.source()));
    }
  }

  ModuleRecords& records_;
  const std::string& user_;
  const CabalFile& cabal_;
  ModuleRecord record_;                        // What all of the push's will share.
  std::map<std::string, std::string> owners_;  // By package.
};

}  // namespace

void check_imports_of_push(ModuleRecords& records, const Compiler& compiler, const std::string& user,
                           const Push& push, const Program& program) {
  if (push.cabal().name().empty()) {
    if (push.sources_size() == 1 && !push.is_whole_package())
      refuse_loss_of_hidden_imports(records, push.sources(0));
    return;
  }
  if (!push.is_whole_package()) refuse_exposing_by_file(records, user, push);
  std::map<std::string, uint64_t> unchecked;
  for (int i = push.sources_size(); i < program.sources_size(); ++i)
    unchecked[program.sources(i).module()] = program.sources(i).version();
  Dependencies dependencies(records, user, push.cabal());
  for (const Source& source : push.sources()) {
    for (const std::string& name : source.imports()) {
      if (compiler.in_library(name)) dependencies.check_library_import(source, name);
      if (const auto taken = unchecked.extract(name))
        dependencies.check(source, records.load(name, taken.mapped()));
    }
  }
  dependencies.check_plan();
  dependencies.check_modules(push, program);
  for (int i = push.sources_size(); i < program.sources_size(); ++i)
    refuse_dropped_import(push, records.load(program.sources(i).module(), program.sources(i).version()));
}

}  // namespace lazuli::store
