#include "store/services/build_depends.h"

#include <algorithm>

#include "store/library_names.h"
#include "store/services/package_identity.h"
#include "store/store_error.h"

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

class Dependencies {
 public:
  Dependencies(ModuleRecords& records, const std::string& user, const CabalFile& cabal)
      : records_(records), user_(user), cabal_(cabal) {}

  void check(const Source& importer, const ModuleRecord& taken) {
    const std::string& name = taken.source().module();
    const std::string& owner = taken.version().owner();
    const std::string package = package_name(taken);
    const std::set<std::string> visible = packages_for(name);
    const std::string start = fmt::format("{} imports {}, whose newest version, {},", importer.file_name(),
                                          name, taken.version().version());
    for (const std::string& other : visible) {
      const std::optional<ModuleRecord> seal = records_.newest(seal_of(owner, other));
      if (other == package || !seal || !siblings_of(*seal).contains(name)) continue;
      if (visible.contains(package))
        reject("{} is of {}, but {} exposes it too: depend on only one", start, package, other);
      if (other != cabal_.name() || !package.empty())
        reject("{0} is not of the package {1}, which exposes it: push {1} again", start, other);
    }
    if (package.empty()) return refuse_unknown_rivals(start, taken, visible);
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
  }

  // No package that has a seal exposes such a name.
  void check_library_import(const Source& importer, const std::string& name) {
    const std::string_view home = home_package(name);
    if (home.empty() || std::ranges::count(cabal_.needs(), home) > 0) return;
    for (const std::string& package : cabal_.needs()) {
      if (is_home_package(package) || !records_.newest_ending_with(seal_of("", package)).empty()) continue;
      reject(
          "{0} imports {1}, which could be of {2}, but would be the library's: if that is meant, add {3} to "
          "`build-depends`",
          importer.file_name(), name, package, home);
    }
  }

 private:
  // Those that an import of the module may mean.
  std::set<std::string> packages_for(const std::string& module) {
    if (std::ranges::count(cabal_.left_out(), module) > 0) return {cabal_.name()};
    std::set<std::string> visible;
    std::vector<std::string> names(cabal_.needs().begin(), cabal_.needs().end());
    for (size_t i = 0; i < names.size(); ++i) {
      if (!visible.insert(names[i]).second) continue;
      for (const ModuleRecord& seal : records_.newest_ending_with(seal_of("", names[i]))) {
        if (std::ranges::count(seal.cabal().reexports(), module) > 0)
          names.insert(names.end(), seal.cabal().needs().begin(), seal.cabal().needs().end());
      }
    }
    return visible;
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
}

}  // namespace lazuli::store
