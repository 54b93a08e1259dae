#include "store/services/build_plan.h"

#include <algorithm>

#include "store/library_names.h"
#include "store/services/package_identity.h"
#include "store/services/version_bounds.h"
#include "syntax/packages.h"

namespace lazuli::store {
namespace {

// Of pushes, in the search for one plan. It also bounds the depth of the recursion.
constexpr int kMaxTries = 1000;

const std::string& owner_of(const ModuleRecord& module) { return module.version().owner(); }

}  // namespace

std::vector<ModuleRecord> newest_seals(ModuleRecords& records, const std::string& owner,
                                       const std::string& package) {
  if (std::optional<ModuleRecord> own = records.newest(seal_of(owner, package))) return {std::move(*own)};
  return records.newest_ending_with(seal_of("", package));
}

std::set<std::string> visible_packages(const ModuleRecord& importer, const std::string& module,
                                       const PushesOf& pushes_of) {
  std::set<std::string> visible;
  std::set<std::pair<std::string, std::string>> seen;
  std::vector<std::pair<std::string, std::string>> unseen;
  for (const std::string& package : importer.cabal().needs())
    unseen.emplace_back(owner_of(importer), package);
  while (!unseen.empty()) {
    const auto [owner, package] = std::move(unseen.back());
    unseen.pop_back();
    if (!seen.emplace(owner, package).second) continue;
    visible.insert(package);
    for (const ModuleRecord& push : pushes_of(owner, package)) {
      const auto& reexports = push.cabal().reexports();
      const bool is_from_any = std::ranges::count(reexports, module) > 0;
      for (const std::string& next : push.cabal().needs()) {
        if (is_from_any || std::ranges::count(reexports, fmt::format("{}:{}", next, module)) > 0)
          unseen.emplace_back(owner_of(push), next);
      }
    }
  }
  return visible;
}

bool is_of_unknown_version(ModuleRecords& records, const std::string& package) {
  return !is_home_package(package) && records.newest_ending_with(seal_of("", package)).empty();
}

// A push is represented by any of its records.
class BuildPlans::Search {
 public:
  Search(BuildPlans& plans, const std::vector<ModuleRecord>& importers)
      : plans_(plans), importers_(importers), plan_{&importers.front()} {
    for (const ModuleRecord& importer : importers) {
      for (const ModuleVersion& import : importer.imports().versions())
        recorded_[import.module()] = import.version();
    }
  }

  std::optional<std::string> obstacle() && {
    follow_imports();
    const std::vector<std::string> changed = changed_modules();
    if (changed.empty()) return std::nullopt;
    const std::set<std::string> affected = with_importers(changed);
    for (const auto& [name, importers] : imported_by_) {
      if (plans_.modules_.at(name)->version() == 0) continue;
      if (!affected.contains(name)) {
        keep(name);
      } else if (!require(taken(name))) {
        return obstacle_;
      }
    }
    if (std::ranges::all_of(changed, [&](const std::string& name) { return has_no_unknown_version(name); }) &&
        complete(0, 0))
      return std::nullopt;
    return obstacle_;
  }

 private:
  using Pushes = std::vector<const ModuleRecord*>;

  const ModuleRecord& taken(const std::string& name) {
    return plans_.load(name, plans_.modules_.at(name)->version());
  }

  void follow_imports() {
    std::vector<const Source*> found;
    found.reserve(importers_.size());
    for (const ModuleRecord& importer : importers_) found.push_back(&importer.source());
    for (size_t i = 0; i < found.size(); ++i) {
      for (const std::string& name : found[i]->imports()) {
        if (!plans_.modules_.contains(name)) continue;
        if (!imported_by_.contains(name)) found.push_back(plans_.modules_.at(name));
        imported_by_[name].insert(found[i]->module());
      }
    }
  }

  std::vector<std::string> changed_modules() {
    std::vector<std::string> changed;
    for (const auto& [name, importers] : imported_by_) {
      const Source& source = *plans_.modules_.at(name);
      if (source.version() == 0) continue;
      const auto recorded = recorded_.find(name);
      if (recorded == recorded_.end() ||
          (recorded->second != source.version() &&
           plans_.load(name, recorded->second).source().text() != source.text()))
        changed.push_back(name);
    }
    return changed;
  }

  [[nodiscard]] std::set<std::string> with_importers(std::vector<std::string> names) const {
    std::set<std::string> all;
    for (size_t i = 0; i < names.size(); ++i) {
      const auto importers = imported_by_.find(names[i]);
      if (all.insert(names[i]).second && importers != imported_by_.end())
        names.insert(names.end(), importers->second.begin(), importers->second.end());
    }
    return all;
  }

  // For a module that means what it did.
  void keep(const std::string& name) {
    const ModuleRecord& recorded = plans_.load(name, recorded_.at(name));
    const std::string& package = recorded.cabal().name();
    if (taken(name).cabal().name() == package) kept_[package].push_back(&taken(name));
    kept_[package].push_back(&recorded);
  }

  bool require(const ModuleRecord& push) {
    if (push.cabal().name().empty() || has(plan_, push)) return true;
    if (!fits(push)) return false;
    plan_.push_back(&push);
    return true;
  }

  static bool has(const Pushes& pushes, const ModuleRecord& push) {
    return std::ranges::any_of(pushes,
                               [&](const ModuleRecord* one) { return one->package() == push.package(); });
  }

  // Whether that may be the package which its name means in the asker's `build-depends`. An owner's own comes
  // first, but only if it was there when the asker was pushed.
  bool means(const ModuleRecord& asker, const ModuleRecord& push) {
    const std::string& owner = owner_of(asker);
    const std::string& package = push.cabal().name();
    if (owner == owner_of(push) || !plans_.records_.newest(seal_of(owner, package))) return true;
    if (asker.package().empty()) return false;  // It is being pushed now.
    return std::ranges::none_of(asker.package_modules(), [&](const std::string& name) {
      const auto& imports = plans_.load(name, asker.source().version()).imports().versions();
      return std::ranges::any_of(imports, [&](const ModuleVersion& import) {
        return is_of_package(plans_.load(import.module(), import.version()), owner, package);
      });
    });
  }

  [[nodiscard]] bool is_pinned(const ModuleRecord& push) const {
    return std::ranges::any_of(push.package_modules(), [&](const std::string& name) {
      return plans_.pinned_.contains(name) && plans_.modules_.at(name)->version() == push.source().version();
    });
  }

  std::optional<std::string> objection(const ModuleRecord& asker, const ModuleRecord& push) {
    const CabalFile& cabal = push.cabal();
    const std::optional<std::string> bound = unmet_bound(asker.cabal(), cabal.name(), cabal.version());
    if (!bound || is_pinned(push) || !means(asker, push)) return std::nullopt;
    const std::string module = is_seal(push.source().module()) || push.source().version() == 0
                                   ? ""
                                   : describe(push.source()) + ", of ";
    return fmt::format("{}, but the package {} would get {}{}-{}", *bound, importers_.front().cabal().name(),
                       module, cabal.name(), cabal.version());
  }

  bool fits(const ModuleRecord& push) {
    return std::ranges::all_of(plan_, [&](const ModuleRecord* other) {
      std::optional<std::string> found = objection(*other, push);
      if (!found) found = objection(push, *other);
      return !found || fail(*found);
    });
  }

  // The first obstacle is that of the newest pushes.
  bool fail(const std::string& obstacle) {
    if (!obstacle_) obstacle_ = obstacle;
    return false;
  }

  // A module with no package's name may be of any package that its importer needs, and that has no seal.
  bool has_no_unknown_version(const std::string& name) {
    if (!taken(name).cabal().name().empty() || plans_.pinned_.contains(name)) return true;
    // It is then a file that its owner has pushed in the place of that package's module.
    if (recorded_.contains(name) && !plans_.load(name, recorded_.at(name)).cabal().name().empty())
      return true;
    for (const std::string& importer : imported_by_.at(name)) {
      if (!plans_.modules_.contains(importer) || plans_.modules_.at(importer)->version() == 0) continue;
      for (const ModuleRecord* asker : plan_) {
        for (const VersionBound& bound : asker->cabal().bounds()) {
          if (std::ranges::count(taken(importer).cabal().needs(), bound.package()) > 0 &&
              is_of_unknown_version(plans_.records_, bound.package()))
            return fail(describe_unknown_version(bound, taken(name).source()));
        }
      }
    }
    return true;
  }

  // From this need of this push of the plan on.
  bool complete(size_t index, int need) {
    for (; index < plan_.size(); ++index, need = 0) {
      const ModuleRecord& asker = *plan_[index];
      for (; need < asker.cabal().needs_size(); ++need) {
        const std::string& package = asker.cabal().needs(need);
        const auto is_it = [&](const ModuleRecord* push) {
          return push->cabal().name() == package && means(asker, *push);
        };
        if (!syntax::library_version(package).empty() || std::ranges::any_of(plan_, is_it)) continue;
        const Pushes pushes = candidates(asker, package);
        if (pushes.empty()) continue;
        return std::ranges::any_of(pushes, [&](const ModuleRecord* push) {
          if (++tries_ > kMaxTries) return fail("the package's dependencies have too many versions to try");
          if (!fits(*push)) return false;
          plan_.push_back(push);
          if (complete(index, need + 1)) return true;
          plan_.pop_back();
          return false;
        });
      }
    }
    return std::ranges::all_of(importers_, [&](const ModuleRecord& one) { return sees_its_imports(one); });
  }

  // None if nothing is imported from the package, and no version that the asker allows has been pushed.
  Pushes candidates(const ModuleRecord& asker, const std::string& package) {
    Pushes pushes;
    for (const ModuleRecord* push : kept_[package]) {
      if (!has(pushes, *push) && means(asker, *push)) pushes.push_back(push);
    }
    if (!pushes.empty()) return pushes;
    for (const ModuleRecord* seal : plans_.history(owner_of(asker), package)) {
      if (!objection(asker, *seal)) pushes.push_back(seal);
    }
    return pushes;
  }

  // A dependency may have ceased to export another package's module again.
  bool sees_its_imports(const ModuleRecord& importer) {
    const CabalFile& cabal = importer.cabal();
    const auto pushes_of = [&](const std::string& /*owner*/, const std::string& package) {
      std::vector<ModuleRecord> pushes;
      for (const ModuleRecord* push : plan_) {
        if (push->cabal().name() == package) pushes.push_back(*push);
      }
      return pushes;
    };
    const std::set<std::string> siblings = siblings_of(importer);
    for (const std::string& name : importer.source().imports()) {
      if (!recorded_.contains(name) || plans_.pinned_.contains(name) || siblings.contains(name)) continue;
      const std::string& package = plans_.load(name, recorded_.at(name)).cabal().name();
      if (package.empty() || std::ranges::count(cabal.needs(), package) > 0 ||
          visible_packages(importer, name, pushes_of).contains(package))
        continue;
      return fail(fmt::format("{} imports the {} of {}, which the packages that it needs no longer export",
                              describe(importer.source()), name, package));
    }
    return true;
  }

  BuildPlans& plans_;
  const std::vector<ModuleRecord>& importers_;
  std::map<std::string, uint64_t> recorded_;
  std::map<std::string, std::set<std::string>> imported_by_;  // For all that the importers lead to.
  std::map<std::string, Pushes> kept_;                        // By package.
  Pushes plan_;
  int tries_ = 0;
  std::optional<std::string> obstacle_;
};

std::optional<std::string> BuildPlans::obstacle(const std::vector<ModuleRecord>& importers) {
  return Search(*this, importers).obstacle();
}

const ModuleRecord& BuildPlans::load(const std::string& name, uint64_t version) {
  const std::pair key(name, version);
  if (!loaded_.contains(key)) loaded_[key] = records_.load(name, version);
  return loaded_.at(key);
}

const std::vector<const ModuleRecord*>& BuildPlans::history(const std::string& owner,
                                                            const std::string& package) {
  const auto [entry, is_new] = histories_.try_emplace(seal_of(owner, package));
  if (!is_new) return entry->second;
  for (const ModuleRecord& newest : newest_seals(records_, owner, package)) {
    std::set<std::string> seen;
    for (const Record& summary : records_.written_versions(newest.source().module())) {
      ModuleRecord seal = records_.load(summary);
      const std::string cabal = seal.cabal().SerializeAsString();
      if (seen.contains(cabal) || !records_.last_of_package(summary)) continue;
      seen.insert(cabal);
      entry->second.push_back(
          &loaded_.try_emplace({newest.source().module(), summary.rank()}, std::move(seal)).first->second);
    }
  }
  return entry->second;
}

}  // namespace lazuli::store
