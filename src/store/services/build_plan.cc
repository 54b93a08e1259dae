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
    for (const auto& [name, record] : taken_) {
      if (!affected.contains(name)) {
        keep(name);
      } else if (!require(*record)) {
        return obstacle_;
      }
    }
    Culprits culprits;
    if (is_of_one_time() &&
        std::ranges::all_of(changed, [&](const std::string& name) { return has_no_unknown_version(name); }) &&
        complete(0, 0, culprits))
      return std::nullopt;
    if (tries_ > kMaxTries) return "the dependencies have too many versions to try them all";
    return obstacle_;
  }

  std::optional<std::string> mixture() && {
    follow_imports();
    std::erase_if(taken_, [&](const auto& entry) { return plans_.modules_.at(entry.first)->version() == 0; });
    return is_of_one_time() ? std::nullopt : obstacle_;
  }

 private:
  using Pushes = std::vector<const ModuleRecord*>;
  using Culprits = std::set<size_t>;  // The places in the plan of the pushes that a failure is due to.

  [[nodiscard]] const ModuleRecord& taken(const std::string& name) const { return *taken_.at(name); }

  // A file that is a copy of what was recorded stands for that, or for its package's newest if that is too.
  const ModuleRecord* record_for(const Source& source) {
    const std::string& name = source.module();
    if (source.version() != 0) return &plans_.load(name, source.version());
    if (!recorded_.contains(name)) return nullptr;
    const ModuleRecord& recorded = plans_.load(name, recorded_.at(name));
    if (recorded.source().text() != source.text()) return nullptr;
    const ModuleRecord newest = plans_.records_.newest(name).value_or(recorded);
    if (newest.source().text() != source.text() || newest.cabal().name() != recorded.cabal().name())
      return &recorded;
    return &plans_.load(name, newest.source().version());
  }

  // What a module's import was when that module was pushed, if it was a pushed one.
  const ModuleRecord* import_of(const ModuleRecord& importer, const std::string& name) {
    const auto& imports = importer.imports().versions();
    const auto found = std::ranges::find(imports, name, &ModuleVersion::module);
    return found == imports.end() ? nullptr : &plans_.load(name, found->version());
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
    for (const auto& [name, importers] : imported_by_) {
      if (const ModuleRecord* record = record_for(*plans_.modules_.at(name))) taken_[name] = record;
    }
  }

  std::vector<std::string> changed_modules() {
    std::vector<std::string> changed;
    for (const auto& [name, record] : taken_) {
      const Source& source = record->source();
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
    kept_[package].push_back(&recorded);
    if (taken(name).cabal().name() == package) kept_[package].push_back(&taken(name));
  }

  bool require(const ModuleRecord& push) {
    if (push.cabal().name().empty() || has(plan_, push)) return true;
    if (Culprits culprits; !fits(push, culprits)) return false;
    plan_.push_back(&push);
    return true;
  }

  static bool has(const Pushes& pushes, const ModuleRecord& push) {
    return std::ranges::any_of(pushes,
                               [&](const ModuleRecord* one) { return one->package() == push.package(); });
  }

  // Whose package the name means in the asker's `build-depends`, or nothing if that is not known.
  const std::optional<std::string>& owner_meant(const ModuleRecord& asker, const std::string& package) {
    Owners& owners = asker.package().empty() ? owners_ : plans_.owners_;
    const auto [entry, is_new] = owners.try_emplace({asker.package(), asker.source().version(), package});
    if (!is_new) return entry->second;
    for (const ModuleRecord* import : direct_imports(asker)) {
      if (import->cabal().name() == package) return entry->second = owner_of(*import);
    }
    const std::vector<Record> own = plans_.records_.versions_of(seal_of(owner_of(asker), package));
    if (!own.empty() && (asker.package().empty() || plans_.records_.load(own[0]).version().pushed_unix_ms() <=
                                                        asker.version().pushed_unix_ms()))
      entry->second = owner_of(asker);
    return entry->second;
  }

  // Of all its package's modules, when it was pushed. A push has no hash while it is being made.
  Pushes direct_imports(const ModuleRecord& push) {
    Pushes imports;
    for (const ModuleRecord& importer : importers_) {
      for (const std::string& name : importer.source().imports()) {
        if (push.package().empty() && taken_.contains(name)) imports.push_back(&taken(name));
      }
    }
    for (const std::string& sibling : siblings_of(push)) {
      const std::optional<uint64_t> version =
          plans_.last_version(owner_of(push), push.cabal().name(), sibling,
                              push.package().empty() ? UINT64_MAX : push.source().version());
      if (!version) continue;
      const ModuleRecord& importer = plans_.load(sibling, *version);
      for (const std::string& name : importer.source().imports()) {
        if (const ModuleRecord* import = import_of(importer, name)) imports.push_back(import);
      }
    }
    return imports;
  }

  bool means(const ModuleRecord& asker, const ModuleRecord& push) {
    const std::string& package = push.cabal().name();
    const auto is_its_own = [&](const ModuleRecord& seal) { return owner_of(seal) == owner_of(push); };
    return std::ranges::all_of(plans_.namesakes(package), is_its_own) ||
           owner_meant(asker, package).value_or(owner_of(push)) == owner_of(push);
  }

  // A later push of one file brings a Cabal file for the modules that it leaves out. Each of those still
  // keeps its own bounds in its own plan.
  const CabalFile& bounds_of(const ModuleRecord& push) {
    const ModuleRecord& front = importers_.front();
    const std::string& package = push.cabal().name();
    if (&push == &front) return push.cabal();
    const ModuleRecord& last = front.package().empty() && is_of_package(front, owner_of(push), package)
                                   ? front
                                   : plans_.newest_seal(owner_of(push), package);
    const std::string& name = push.source().module();
    const bool is_left_out =
        std::ranges::count(last.cabal().left_out(), name) > 0 &&
        plans_.last_version(owner_of(push), package, name, UINT64_MAX) == push.source().version();
    return is_left_out ? last.cabal() : push.cabal();
  }

  [[nodiscard]] bool is_pinned(const ModuleRecord& push) const {
    return std::ranges::any_of(push.package_modules(), [&](const std::string& name) {
      return plans_.pinned_.contains(name) && plans_.modules_.at(name)->version() == push.source().version();
    });
  }

  std::optional<std::string> objection(const ModuleRecord& asker, const ModuleRecord& push) {
    const CabalFile& cabal = push.cabal();
    if (cabal.name() == asker.cabal().name()) return std::nullopt;  // No package needs itself.
    const std::optional<std::string> bound = unmet_bound(bounds_of(asker), cabal.name(), cabal.version());
    if (!bound || is_pinned(push) || !means(asker, push)) return std::nullopt;
    const std::string module = is_seal(push.source().module()) || push.source().version() == 0
                                   ? ""
                                   : describe(push.source()) + ", of ";
    return fmt::format("{}, but the package {} would get {}{}-{}", *bound, importers_.front().cabal().name(),
                       module, cabal.name(), cabal.version());
  }

  // A pin of a third module may have set back some of the package's modules, and not the others.
  bool has_its_modules(const ModuleRecord& push) {
    return std::ranges::all_of(push.package_modules(), [&](const std::string& name) {
      if (!taken_.contains(name)) return true;
      const ModuleRecord& module = taken(name);
      const uint64_t version = push.source().version();
      const bool is_later_file = module.source().version() > version && !module.cabal().left_out().empty();
      return module.source().version() == version || is_later_file ||
             !is_of_package(module, owner_of(push), push.cabal().name()) ||
             module.source().text() == plans_.load(name, version).source().text() || is_pinned(push) ||
             is_pinned(module) || fail(describe_mixture(push, module));
    });
  }

  // A pinned module brings the versions of its siblings that it imported, whichever pushes those were of.
  bool is_pinned_with_a_sibling(const ModuleRecord& module) {
    return is_pinned(module) || std::ranges::any_of(plans_.pinned_, [&](const std::string& name) {
             const ModuleRecord& pinned = plans_.load(name, plans_.modules_.at(name)->version());
             if (!is_of_package(pinned, owner_of(module), module.cabal().name())) return false;
             const ModuleRecord* import = import_of(pinned, module.source().module());
             return import != nullptr && import->source().version() == module.source().version();
           });
  }

  // As has_its_modules, for pushes of one file: each module must be what its package had at the latest of
  // them.
  bool is_of_one_time() {
    std::map<std::string, const ModuleRecord*> latest;
    for (const auto& [name, module] : taken_) {
      if (module->cabal().name().empty() || is_pinned_with_a_sibling(*module)) continue;
      const ModuleRecord*& entry = latest[seal_of(owner_of(*module), module->cabal().name())];
      if (entry == nullptr || entry->source().version() < module->source().version()) entry = module;
    }
    for (const auto& [name, module] : taken_) {
      const std::string& package = module->cabal().name();
      if (package.empty() || is_pinned_with_a_sibling(*module)) continue;
      const ModuleRecord& last = *latest.at(seal_of(owner_of(*module), package));
      if (last.source().version() == module->source().version()) continue;
      const std::optional<uint64_t> then =
          plans_.last_version(owner_of(last), package, name, last.source().version());
      if (then && plans_.load(name, *then).source().text() != module->source().text())
        return fail(describe_mixture(*module, last));
    }
    return true;
  }

  [[nodiscard]] std::string describe_mixture(const ModuleRecord& one, const ModuleRecord& other) const {
    return fmt::format("the package {} would get {} and {}, of two pushes of {}",
                       importers_.front().cabal().name(), describe(one.source()), describe(other.source()),
                       one.cabal().name());
  }

  bool fits(const ModuleRecord& push, Culprits& culprits) {
    if (!has_its_modules(push)) return false;
    for (size_t i = 0; i < plan_.size(); ++i) {
      std::optional<std::string> found = objection(*plan_[i], push);
      if (!found) found = objection(push, *plan_[i]);
      if (!found) continue;
      culprits.insert(i);
      return fail(*found);
    }
    return true;
  }

  // Only the first obstacle is reported.
  bool fail(const std::string& obstacle) {
    if (!obstacle_) obstacle_ = obstacle;
    return false;
  }

  // A module with no package's name has no version to meet a bound with.
  bool has_no_unknown_version(const std::string& name) {
    if (!taken(name).cabal().name().empty() || plans_.pinned_.contains(name)) return true;
    Pushes importers;
    for (const ModuleRecord& importer : importers_) {
      if (imported_by_.at(name).contains(importer.source().module())) importers.push_back(&importer);
    }
    for (const std::string& importer : imported_by_.at(name)) {
      if (taken_.contains(importer)) importers.push_back(&taken(importer));
    }
    for (const ModuleRecord* importer : importers) {
      for (const ModuleRecord* asker : plan_) {
        for (const VersionBound& bound : bounds_of(*asker).bounds()) {
          if (may_be_of(bound.package(), *importer, taken(name)))
            return fail(describe_unknown_version(bound, taken(name).source()));
        }
      }
    }
    return true;
  }

  // One that is later than a package's module is a file that its owner has pushed in the place of that.
  bool may_be_of(const std::string& package, const ModuleRecord& importer, const ModuleRecord& nameless) {
    const ModuleRecord* meant = import_of(importer, nameless.source().module());
    if (meant == nullptr) return false;  // The importer is being pushed: see build_depends.h.
    if (!meant->cabal().name().empty())
      return meant->cabal().name() == package && nameless.source().version() < meant->source().version();
    return std::ranges::count(importer.cabal().needs(), package) > 0 &&
           is_of_unknown_version(plans_.records_, package);
  }

  // From this need of this push of the plan on.
  bool complete(size_t index, int need, Culprits& culprits) {
    for (; index < plan_.size(); ++index, need = 0) {
      const ModuleRecord& asker = *plan_[index];
      for (; need < asker.cabal().needs_size(); ++need) {
        const Pushes pushes = candidates(asker, asker.cabal().needs(need));
        if (pushes.empty()) continue;
        Culprits all{index};
        for (const ModuleRecord* push : pushes) {
          if (++tries_ > kMaxTries) return false;
          if (!fits(*push, all)) continue;
          plan_.push_back(push);
          Culprits later;
          if (may_have_its_needs(later) && complete(index, need + 1, later)) return true;
          plan_.pop_back();
          // No other push of this package would help.
          if (later.erase(plan_.size()) == 0) {
            culprits = std::move(later);
            return false;
          }
          all.merge(later);
        }
        culprits = std::move(all);
        return false;
      }
    }
    for (size_t i = 0; i < plan_.size(); ++i) culprits.insert(i);
    return std::ranges::all_of(importers_, [&](const ModuleRecord& one) { return sees_its_imports(one); }) &&
           std::ranges::all_of(taken_, [&](const auto& entry) {
             const ModuleRecord* module = entry.second;
             if (!has(plan_, *module) && recorded_.contains(entry.first))
               module = &plans_.load(entry.first, recorded_.at(entry.first));
             return module->cabal().name().empty() || !has(plan_, *module) || sees_its_imports(*module);
           });
  }

  // For the plan's last push. It only spares the search from finding that out later.
  bool may_have_its_needs(Culprits& culprits) {
    const ModuleRecord& asker = *plan_.back();
    for (const std::string& package : asker.cabal().needs()) {
      const Pushes pushes = candidates(asker, package);
      Culprits all{plan_.size() - 1};
      if (pushes.empty() ||
          std::ranges::any_of(pushes, [&](const ModuleRecord* push) { return fits(*push, all); }))
        continue;
      culprits = std::move(all);
      return false;
    }
    return true;
  }

  // None if the plan has the package. Nor if nothing is imported from it, and no version that the asker
  // allows has been pushed.
  Pushes candidates(const ModuleRecord& asker, const std::string& package) {
    const auto is_it = [&](const ModuleRecord* push) {
      return push->cabal().name() == package && means(asker, *push);
    };
    if (!syntax::library_version(package).empty() || std::ranges::any_of(plan_, is_it)) return {};
    Pushes pushes;
    for (const ModuleRecord* push : kept_[package]) {
      if (!has(pushes, *push) && means(asker, *push)) pushes.push_back(push);
    }
    if (!pushes.empty()) return pushes;
    for (const ModuleRecord* seal : plans_.history(package)) {
      if (means(asker, *seal) && !objection(asker, *seal)) pushes.push_back(seal);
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
      const ModuleRecord* meant = import_of(importer, name);
      if (meant == nullptr || plans_.pinned_.contains(name) || siblings.contains(name)) continue;
      const std::string& package = meant->cabal().name();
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
  std::map<std::string, const ModuleRecord*> taken_;          // Those of them that are not the user's own.
  Owners owners_;                                             // For a push that is being made.
  Pushes plan_;
  int tries_ = 0;
  std::optional<std::string> obstacle_;
};

std::optional<std::string> BuildPlans::obstacle(const std::vector<ModuleRecord>& importers) {
  return Search(*this, importers).obstacle();
}

std::optional<std::string> BuildPlans::mixture(const std::vector<ModuleRecord>& importers) {
  return Search(*this, importers).mixture();
}

const ModuleRecord& BuildPlans::load(const std::string& name, uint64_t version) {
  const std::pair key(name, version);
  if (!loaded_.contains(key)) loaded_[key] = records_.load(name, version);
  return loaded_.at(key);
}

std::optional<uint64_t> BuildPlans::last_version(const std::string& owner, const std::string& package,
                                                 const std::string& module, uint64_t at_most) {
  const auto [entry, is_new] = last_versions_.try_emplace({seal_of(owner, package), module});
  if (is_new) entry->second = last_version_in(records_, owner, package, module);
  if (entry->second.value_or(0) <= at_most) return entry->second;
  return last_version_in(records_, owner, package, module, at_most);
}

const std::vector<ModuleRecord>& BuildPlans::namesakes(const std::string& package) {
  if (!namesakes_.contains(package)) namesakes_[package] = records_.newest_ending_with(seal_of("", package));
  return namesakes_.at(package);
}

const ModuleRecord& BuildPlans::newest_seal(const std::string& owner, const std::string& package) {
  const std::vector<ModuleRecord>& seals = namesakes(package);
  const auto found = std::ranges::find(seals, owner, owner_of);
  return found == seals.end() ? ModuleRecord::default_instance() : *found;
}

const std::vector<const ModuleRecord*>& BuildPlans::history(const std::string& package) {
  const auto [entry, is_new] = histories_.try_emplace(package);
  if (!is_new) return entry->second;
  for (const ModuleRecord& newest : namesakes(package)) {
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
