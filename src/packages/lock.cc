#include "packages/lock.h"

#include <algorithm>
#include <set>

#include "packages/bounds.h"
#include "packages/build_depends.h"
#include "packages/finder.h"
#include "packages/library_names.h"
#include "syntax/packages.h"

namespace lazuli::packages {
namespace {

class Locker {
 public:
  Locker(Catalogue& catalogue, const std::vector<File>& files) : finder_(catalogue), files_(files) {
    for (const File& file : files) files_by_name_[file.module] = &file;
    for (const File& file : files) {
      for (const std::string& name : file.imports) {
        imports_.push_back({.importer = file.file_name, .name = name});
        if (!files_by_name_.contains(name) && !was_always_in_library(name)) catalogue.foresee(name);
      }
    }
  }

  Lock for_job(const Versions& pins) && {
    finder_.fix(pins);
    follow_imports();
    // A misspelt pin would otherwise run the newest version.
    for (const auto& [name, version] : pins) {
      if (!locked_.contains(name)) throw Refusal("{} is pinned, but the program does not import it", name);
    }
    check();
    return std::move(lock_);
  }

  Lock for_push(const CabalFile& cabal) && {
    Manifest push;
    for (const std::string& package : cabal.needs()) finder_.catalogue().foresee(seal_of("", package));
    if (!seal_of("", cabal).empty()) push.set_owner(finder_.catalogue().user());
    push.set_package(cabal.name());
    *push.mutable_cabal() = cabal;
    for (const File& file : files_) push.add_modules()->set_name(file.module);
    new_push_ = &finder_.fix_new(std::move(push));
    use_of(new_push_);
    follow_imports();
    const std::set<const Manifest*>& imported = use_of(new_push_).imported;
    check_build_depends(finder_, *new_push_, {imported.begin(), imported.end()});
    check();
    return std::move(lock_);
  }

 private:
  struct Import {
    std::string importer;  // For messages.
    std::string name;
    const Manifest* push = nullptr;  // These two are the importer's, unless it is one of the files.
    const Module* module = nullptr;
    const Manifest* found = nullptr;
  };
  // What the program takes from one push.
  struct Use {
    const Manifest* push;
    std::vector<const Module*> modules;
    std::set<const Manifest*> imported;  // By those, directly.
    bool is_meant = false;               // A module of another push imports it.
  };

  Use& use_of(const Manifest* push) {
    const auto [entry, is_new] = uses_by_push_.try_emplace(push, uses_.size());
    if (is_new) uses_.push_back({push});
    return uses_[entry->second];
  }

  Finder::Found find_for(const Import& import) {
    if (import.push != nullptr) return finder_.find(*import.push, *import.module, import.name);
    if (files_by_name_.contains(import.name)) return {};
    if (new_push_ == nullptr || new_push_->package().empty())
      return {finder_.find(import.importer, import.name)};
    return find_in_build_depends(finder_, *new_push_, import.importer, import.name);
  }

  // Breadth first, since the order of a program's modules is a part of its job's id.
  void follow_imports() {
    size_t next = 0;
    for_each_answered(imports_, [&](const Import& import) {
      Import& followed = imports_[next++];
      const Finder::Found found = find_for(import);
      followed.found = found.push;
      if (found.push == nullptr) return;
      if (const Manifest* from = import.push != nullptr ? import.push : new_push_;
          from != nullptr && from != found.push) {
        use_of(from).imported.insert(found.push);
        use_of(found.push).is_meant = true;
      }
      for (const Manifest* forwarder : found.forwarders) use_of(forwarder).is_meant = true;
      if (found.push != new_push_) take(*found.push, *find(*found.push, import.name));
    });
  }

  void take(const Manifest& push, const Module& module) {
    Use& use = use_of(&push);
    if (use.modules.empty()) {
      for (const Module& import : push.pushed_with()) {
        finder_.catalogue().foresee(import.name());
        finder_.catalogue().foresee(import.name(), import.version());
      }
    }
    if (std::ranges::count(use.modules, &module) > 0) return;
    use.modules.push_back(&module);
    for (const std::string& name : module.imports())
      imports_.push_back({describe(module), name, &push, &module});
    if (!locked_.try_emplace(module.name(), &module).second) return;
    lock_.push_back(module);
    lock_.back().clear_imports();
  }

  void check() {
    const std::deque<Use> used = uses_;
    for (const Finder::Fixed& fixed : finder_.fixed()) use_of(&fixed.push);
    std::map<std::string, std::pair<uint64_t, const Use*>> holders;
    for (const Use& use : uses_) {
      for (const auto& [name, version] : names_of(*use.push)) {
        const auto [held, holder] = holders.try_emplace(name, version, &use).first->second;
        if (held != version) refuse_rivals(*holder, use, name);
      }
    }
    for (const Import& import : imports_) check_meaning(import);
    for (const Use& asker : used) {
      if (asker.push->cabal().needs().empty()) continue;
      for (const Use& other : used) check_bounds(asker, other);
      check_unnamed_needs(asker);
    }
  }

  [[nodiscard]] const Finder::Fixed* fixing_of(const Use& use) const {
    const auto found =
        std::ranges::find(finder_.fixed(), use.push, [](const auto& one) { return &one.push; });
    return found == finder_.fixed().end() ? nullptr : &*found;
  }

  [[nodiscard]] std::string describe_use(const Use& use) const {
    if (use.push == new_push_) return "this push";
    const Module& module = use.modules.empty() ? use.push->modules(0) : *use.modules[0];
    const Finder::Fixed* fixed = fixing_of(use);
    return fmt::format("{} ({}{})", describe(module), describe_package(*use.push),
                       fixed == nullptr ? "" : ", for the pin " + fixed->pin);
  }

  // The pin that makes `kept` give all that the program takes from `other`, if there is one.
  [[nodiscard]] std::string pin_to_replace(const Use& other, const Use& kept) const {
    const auto is_kept = [&](const Module* module) { return find(*kept.push, module->name()) != nullptr; };
    if (new_push_ != nullptr || other.is_meant || fixing_of(other) != nullptr ||
        !std::ranges::all_of(other.modules, is_kept))
      return {};
    return describe(*find(*kept.push, other.modules.at(0)->name()));
  }

  [[noreturn]] void refuse_rivals(const Use& one, const Use& other, const std::string& name) const {
    std::string advice = "Rename it in one of them, or push again so that only one has it";
    if (const std::string pin = std::max(pin_to_replace(one, other), pin_to_replace(other, one));
        !pin.empty())
      advice = "Add --pin " + pin + ", or rename that module in one of them";
    if (fixing_of(other) != nullptr || fixing_of(one) != nullptr)
      advice = new_push_ != nullptr
                   ? "Add what it needs of the other to this push, or push that again without " + name
                   : "Remove the pin, or rename that module in one of them";
    throw Refusal("the program would have two pushes with {}: that of {}, and {}{}. {}",
                  !is_seal(name)                ? "a module " + name
                  : one.push->package().empty() ? "the same folder"
                                                : "the name " + name,
                  describe_use(one), other.push == new_push_ ? "" : "that of ", describe_use(other), advice);
  }

  // A program has one module of each name.
  void check_meaning(const Import& import) const {
    const auto file = files_by_name_.find(import.name);
    if (file != files_by_name_.end()) {
      if (import.push == nullptr || (new_push_ != nullptr && import.found == new_push_)) return;
      const std::string meant = import.found == nullptr ? "the library's " + import.name
                                                        : describe(*find(*import.found, import.name));
      throw Refusal("{} imports {}, which clashes with the program's own {}: rename that module{}",
                    import.importer, meant, file->second->file_name,
                    import.found == nullptr ? "" : ", or add --pin " + meant + " to take the pushed one");
    }
    if (import.found == nullptr && locked_.contains(import.name)) {
      throw Refusal(
          "{} imports the library's {}, but the program also has {}: remove the pin that needs it, or push "
          "its package without it",
          import.importer, import.name, describe(*locked_.at(import.name)));
    }
  }

  // Whether a name in its `build-depends` means this user's package. It means the one that it imported from,
  // or else its owner's own, or else any.
  bool means(const Use& asker, const Manifest& other) {
    if (asker.imported.contains(&other)) return true;
    if (!syntax::library_version(other.package()).empty()) return false;
    const auto is_namesake = [&](const Manifest* one) {
      return one != nullptr && one->package() == other.package();
    };
    std::vector<const Manifest*> meant(asker.imported.begin(), asker.imported.end());
    for (const Module& module : asker.push->modules()) {
      for (const std::string& name : module.imports()) {
        if (const Module* import = find(asker.push->pushed_with(), name))
          meant.push_back(finder_.catalogue().push_of(name, import->version()));
      }
    }
    if (std::ranges::none_of(meant, is_namesake))
      meant = finder_.packages_named(asker.push->owner(), other.package());
    return std::ranges::any_of(
        meant, [&](const Manifest* one) { return is_namesake(one) && one->owner() == other.owner(); });
  }

  void check_bounds(const Use& asker, const Use& other) {
    const Manifest& push = *other.push;
    if (push.package().empty() || push.package() == asker.push->package()) return;
    const std::optional<std::string> bound = unmet_bound(asker.push->cabal(), push);
    if (!bound || !means(asker, push)) return;
    const auto came_with = [&](const Module* module) {
      return find(asker.push->pushed_with(), module->name()) != nullptr;
    };
    std::string advice = "pin a push of " + push.package() + " that fits";
    if (new_push_ != nullptr) {
      advice = "push a version of " + push.package() + " that fits";
    } else if (const Finder::Fixed* fixed = fixing_of(other)) {
      advice = "remove the pin " + fixed->pin;
    } else if (!asker.modules.empty() && std::ranges::any_of(other.modules, came_with)) {
      advice = "add --pin " + describe(*asker.modules[0]);
    }
    throw Refusal("{}, but the program would have {}: {}, or mend `build-depends` and push {} again", *bound,
                  describe_version(push), advice, asker.push->package());
  }

  // What a dependency takes from a module with no Cabal file may be of any package that it needs, and that
  // was never pushed by name. So the asker's bound on such a package cannot be shown to hold.
  void check_unnamed_needs(const Use& asker) {
    std::vector<const Manifest*> reached(asker.imported.begin(), asker.imported.end());
    for (size_t i = 0; i < reached.size(); ++i) {
      const Manifest& between = *reached[i];
      for (const Manifest* next : use_of(&between).imported) {
        if (std::ranges::count(reached, next) == 0) reached.push_back(next);
        if (!next->package().empty()) continue;
        for (const VersionBound& bound : asker.push->cabal().bounds()) {
          if (lists(between.cabal().needs(), bound.package()))
            refuse_unknown_version(finder_, bound, *use_of(next).modules.at(0));
        }
      }
    }
  }

  Finder finder_;
  const std::vector<File>& files_;
  std::map<std::string, const File*> files_by_name_;
  const Manifest* new_push_ = nullptr;
  std::deque<Import> imports_;
  std::deque<Use> uses_;
  std::map<const Manifest*, size_t> uses_by_push_;
  std::map<std::string, const Module*> locked_;
  Lock lock_;
};

}  // namespace

Lock lock_job(Catalogue& catalogue, const std::vector<File>& files, const Versions& pins) {
  return Locker(catalogue, files).for_job(pins);
}

Lock lock_push(Catalogue& catalogue, const std::vector<File>& files, const CabalFile& cabal) {
  require_readable_bounds(cabal);
  return Locker(catalogue, files).for_push(cabal);
}

}  // namespace lazuli::packages
