#include "packages/finder.h"

#include <algorithm>

#include "packages/folders.h"
#include "packages/library_names.h"
#include "syntax/packages.h"

namespace lazuli::packages {
namespace {

std::string name_of_package(const Manifest& push) {
  return push.package().empty() ? "a plain folder" : push.package();
}

}  // namespace

const Manifest& Finder::exact(const std::string& name, uint64_t version) {
  if (const Manifest* push = catalogue_.push_of(name, version)) return *push;
  if (catalogue_.push_of(name) == nullptr)
    throw Refusal("{} is pinned, but no such module has been pushed", name);
  throw Refusal("module {} has no version {}", name, version);
}

// Up to release 0.5.0 modules were chosen one by one, so what a push imported may span several pushes of a
// package. It is then read as the latest of them, with the versions that were imported.
std::vector<Manifest> Finder::brought_by(const Manifest& pinned) {
  std::vector<std::pair<const Manifest*, const Module*>> imported;
  for_each_answered(pinned.pushed_with(), [&](const Module& import) {
    const Manifest& push = exact(import.name(), import.version());
    imported.emplace_back(&push, packages::find(push, import.name()));
  });
  std::ranges::stable_sort(imported, std::greater{}, [](const auto& one) {
    return std::pair(one.first->number(), one.first->pushed_unix_ms());
  });
  std::vector<Manifest> pushes{pinned};
  std::map<const Manifest*, size_t> places;
  for (const auto& [push, module] : imported) {
    if (!places.contains(push)) {
      const auto is_rival = [push = push](const Manifest& one) { return !disputed_name(one, *push).empty(); };
      places[push] = std::ranges::find_if(pushes, is_rival) - pushes.begin();
      if (places[push] == pushes.size()) pushes.push_back(*push);
    }
    auto& modules = *pushes[places[push]].mutable_modules();
    const auto found = std::ranges::find(modules, module->name(), &Module::name);
    *(found == modules.end() ? modules.Add() : &*found) = *module;
  }
  return pushes;
}

const Manifest& Finder::add_fixed(Manifest push, const std::string& pin) {
  const Fixed& added = fixed_.emplace_back(Fixed{std::move(push), pin});
  for (const auto& [name, version] : names_of(added.push)) {
    const Fixed& other = *fixed_by_name_.try_emplace(name, &added).first->second;
    if (&other == &added) continue;
    const Module* module = packages::find(other.push, name);
    const uint64_t others = module == nullptr ? other.push.number() : module->version();
    if (others == version) continue;
    const auto need = [&, &name = name](uint64_t number) {
      return is_seal(name) ? fmt::format("push {} of {}", number, name_of_package(added.push))
                           : fmt::format("{}={}", name, number);
    };
    throw Refusal("the pins conflict: {} needs {}, but {} needs {}. Remove one, or pin versions that agree",
                  other.pin, need(others), pin, need(version));
  }
  return added.push;
}

void Finder::fix(const Versions& pins) {
  pins_ = pins;
  for_each_answered(std::vector(pins.begin(), pins.end()), [&](const auto& pin) {
    const std::string text = fmt::format("{}={}", pin.first, pin.second);
    if (is_seal(pin.first) || pin.second == 0) throw Refusal("{} is not a version of a module", text);
    const Manifest& pinned = exact(pin.first, pin.second);
    for (const std::string& name : pinned.doubtful_imports()) {
      if (pins.contains(name)) continue;
      throw Refusal(
          "{0} was pushed before imports were recorded, and the store cannot tell which version of {1} it "
          "imported: pin {1} too, or push {2} again",
          text, name, pin.first);
    }
    for (Manifest& push : brought_by(pinned)) add_fixed(std::move(push), text);
  });
}

const Manifest& Finder::fix_new(Manifest push) { return add_fixed(std::move(push), ""); }

const Manifest* Finder::fixed_with(const std::string& name) const {
  const auto found = fixed_by_name_.find(name);
  return found == fixed_by_name_.end() ? nullptr : &found->second->push;
}

const Manifest& Finder::successor_of(const Manifest& push) {
  const std::vector<std::string> seals = seals_of(push);
  for (const std::string& seal : seals) {
    if (const Manifest* fixed = fixed_with(seal)) return *fixed;
  }
  const Manifest* successor = &push;
  for_each_answered(seals, [&](const std::string& seal) {
    const Manifest* newest = catalogue_.push_of(seal);
    // A replica of release 0.9.0 or before gives a plain folder no seal.
    if (newest != nullptr && (!push.package().empty() || newest->number() >= successor->number()))
      successor = newest;
  });
  return *successor;
}

// For a push of a plain folder: see Note [Seals].
void Finder::refuse_if_replaced(const Manifest& push, const std::string& pin) {
  for_each_answered(push.modules(), [&](const Module& module) {
    const Manifest* last = catalogue_.push_of(module.name());
    if (last == nullptr || last->is_retirement()) return;
    const Module& newest = *packages::find(*last, module.name());
    if (newest.version() <= module.version()) return;
    throw Refusal(
        "{0} is stale: its folder's {1} has since been pushed without it, as {2}. If it was not dropped, "
        "push "
        "its folder again, or add --pin {0}. Two plain folders cannot share a module's name",
        pin, module.name(), describe(newest));
  });
}

const Manifest* Finder::find(const std::string& importer, const std::string& name) {
  if (const Manifest* fixed = fixed_with(name)) return fixed;
  if (was_always_in_library(name)) return nullptr;
  const Manifest* last = catalogue_.push_of(name);
  if (last == nullptr || last->is_retirement()) return nullptr;
  const std::string pin = describe(*packages::find(*last, name));
  if (catalogue_.is_in_library(name)) {
    throw Refusal(
        "{0} imports {1}, which is in the library, but was pushed by {2} before it was. For the pushed "
        "module, "
        "add --pin {3}. For the library's, {2} or the operator must run: lazuli modules --retire {1}",
        importer, name, last->owner(), pin);
  }
  const Manifest& push = successor_of(*last);
  if (packages::find(push, name) != nullptr) {
    if (push.package().empty() && !push.is_lone_file()) refuse_if_replaced(push, pin);
    return &push;
  }
  if (const auto fixed = fixed_by_name_.find(seal_of(push)); fixed != fixed_by_name_.end()) {
    if (fixed->second->pin.empty())
      throw Refusal("{} imports {}, which {} now hides or drops: expose it, or first push it elsewhere",
                    importer, name, describe_package(push));
    throw Refusal(
        "the program would have two pushes of {0}: the pin {1} needs push {2}, but {3} imports {4}, which "
        "that "
        "lacks. Remove the pin, or pin a version that was pushed with {4}",
        name_of_package(push), fixed->second->pin, push.number(), importer, pin);
  }
  const Module* hidden = find_hidden(push, name);
  throw Refusal("{0} is stale: {1}. Push a package that exposes it, or add --pin {0}", pin,
                hidden != nullptr ? "its package has since hidden it, as " + describe(*hidden)
                                  : "a later push of " + describe_package(push) + " does not expose it");
}

// A package with no name is succeeded by a push that has all of its modules, exposed or not.
bool Finder::may_take_the_place(const Manifest& now, const Manifest& then, const std::string& name) const {
  if (!then.package().empty()) return seal_of(now) == seal_of(then);
  if (have_common_seal(seals_of(then), seals_of(now))) return true;
  std::set<std::string_view> kept;
  for (const Module& module : now.modules()) kept.insert(syntax::without_package(module.name()));
  return pins_.contains(name) ||
         std::ranges::all_of(then.modules(), [&](const Module& one) { return kept.contains(one.name()); });
}

// The import came through a package that exported it again, and that may now have it from elsewhere.
Finder::Found Finder::find_again(const Manifest& push, const Module& importer, const std::string& name,
                                 const Manifest& then) {
  if (push.cabal().name().empty() || then.cabal().name().empty() ||
      lists(push.cabal().needs(), then.package()))
    return {};
  Visible seen = visible(push, name);
  if (seen.packages.contains(then.package())) return {};
  std::erase_if(seen.pushes, [&](const Manifest* one) { return packages::find(*one, name) == nullptr; });
  if (seen.pushes.size() == 1) return {seen.pushes[0], std::move(seen.forwarders)};
  if (seen.pushes.empty() && seen.forwarders.empty()) return {};
  throw Refusal(
      "{0} imports {1} of {2}, but the packages that it needs now export another: add --pin {0}, or push {3} "
      "again",
      describe(importer), name, then.package(), importer.name());
}

Finder::Found Finder::find(const Manifest& push, const Module& importer, const std::string& name) {
  if (packages::find(push, name) != nullptr) return {&push};
  const Module* meant = packages::find(push.pushed_with(), name);
  if (meant == nullptr) return {push.has_unrecorded_imports() ? find(describe(importer), name) : nullptr};
  const auto has_meant = [&](const Manifest* one) {
    return one != nullptr && packages::find(*one, name)->version() == meant->version();
  };
  if (has_meant(fixed_with(name))) return {fixed_with(name)};

  catalogue_.foresee(name);
  const Manifest& then = exact(name, meant->version());
  if (Found other = find_again(push, importer, name, then); other.push != nullptr) return other;
  const Manifest* now = then.cabal().name().empty() ? nullptr : &successor_of(then);
  if (now == nullptr || packages::find(*now, name) == nullptr || catalogue_.is_in_library(name))
    now = find(describe(importer), name);
  if (has_meant(now)) return {now};
  if (now == nullptr) {
    if (push.is_lone_file()) return {};
    throw Refusal(
        "{0} imports {1}, but the library has since gained that name: add --pin {1}, or push its package "
        "again",
        describe(importer), describe(*meant));
  }
  if (push.cabal().name().empty() || now->cabal().name().empty()) {
    if (may_take_the_place(*now, then, name)) return {now};
  } else if (lists(push.cabal().needs(), now->package())) {
    return {now};
  } else if (Visible seen = visible(push, name); seen.packages.contains(now->package())) {
    return {now, std::move(seen.forwarders)};
  }
  const bool is_same_package = !then.package().empty() && seal_of(*now) == seal_of(then);
  throw Refusal("{0} imports {1}, but {2} {3}: add --pin {0}, or push {4} again", describe(importer),
                describe(*meant), describe(*packages::find(*now, name)),
                is_same_package
                    ? "is of " + now->package() + ", which the packages that it needs no longer export"
                    : "was pushed with " + describe_package(*now) + ", and not with the one that it meant",
                importer.name());
}

std::vector<const Manifest*> Finder::packages_named(const std::string& owner, const std::string& package) {
  std::vector<const Manifest*> pushes = catalogue_.namesakes(package);
  if (const auto own = std::ranges::find(pushes, owner, &Manifest::owner); own != pushes.end())
    pushes = {*own};
  for (const Manifest*& push : pushes) {
    if (const Manifest* fixed = fixed_with(seal_of(*push))) push = fixed;
  }
  return pushes;
}

Finder::Visible Finder::visible(const Manifest& push, const std::string& name) {
  Visible found;
  std::deque<std::pair<std::string, std::string>> needs;
  const auto add = [&](const Manifest& needer, const std::string& package) {
    if (std::pair need(needer.owner(), package); std::ranges::count(needs, need) == 0) needs.push_back(need);
  };
  for (const std::string& package : push.cabal().needs()) add(push, package);
  for_each_answered(needs, [&](const auto& need) {
    found.packages.insert(need.second);
    for (const Manifest* needed : packages_named(need.first, need.second)) {
      if (std::ranges::count(found.pushes, needed) > 0) continue;
      found.pushes.push_back(needed);
      const CabalFile& cabal = needed->cabal();
      for (const std::string& next : cabal.needs()) {
        if (!lists(cabal.reexports(), name) && !lists(cabal.reexports(), next + ":" + name)) continue;
        add(*needed, next);
        if (std::ranges::count(found.forwarders, needed) == 0) found.forwarders.push_back(needed);
      }
    }
  });
  return found;
}

}  // namespace lazuli::packages
