// Says which push an import leads to: steps 1 and 2 of Note [Locks]. One thread. All may throw Refusal or
// Unanswered.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "packages/catalogue.h"

namespace lazuli::packages {

class Finder {
 public:
  struct Fixed {
    Manifest push;
    std::string pin;  // That names it or brings it. Empty for a push that is being made.
  };
  // What a module's name can mean through a Cabal file's `build-depends`.
  struct Visible {
    std::set<std::string> packages;           // Those that it needs, and from which they export it again.
    std::vector<const Manifest*> pushes;      // Of those packages.
    std::vector<const Manifest*> forwarders;  // Those of them that export it again.
  };
  struct Found {
    const Manifest* push = nullptr;  // None for the library's module, or for one that is nowhere.
    std::vector<const Manifest*> forwarders;
  };

  explicit Finder(Catalogue& catalogue) : catalogue_(catalogue) {}

  void fix(const Versions& pins);
  const Manifest& fix_new(Manifest push);
  [[nodiscard]] const std::deque<Fixed>& fixed() const { return fixed_; }

  // For an importer that has no package in mind, such as a job's own file.
  const Manifest* find(const std::string& importer, const std::string& name);
  // For a module of a push, which means the package that it meant when it was pushed.
  Found find(const Manifest& push, const Module& importer, const std::string& name);

  Visible visible(const Manifest& push, const std::string& name);
  // What a name in the owner's `build-depends` may mean: the owner's own package, if there is one.
  std::vector<const Manifest*> packages_named(const std::string& owner, const std::string& package);
  Catalogue& catalogue() { return catalogue_; }

 private:
  std::vector<Manifest> brought_by(const Manifest& pinned);
  const Manifest& add_fixed(Manifest push, const std::string& pin);
  const Manifest& exact(const std::string& name, uint64_t version);
  [[nodiscard]] const Manifest* fixed_with(const std::string& name) const;
  // The fixed push of its package, or else the newest.
  const Manifest& successor_of(const Manifest& push);
  void refuse_if_replaced(const Manifest& push, const std::string& pin);
  Found find_again(const Manifest& push, const Module& importer, const std::string& name,
                   const Manifest& then);
  bool may_take_the_place(const Manifest& now, const Manifest& then, const std::string& name) const;

  Catalogue& catalogue_;
  Versions pins_;
  std::deque<Fixed> fixed_;
  std::map<std::string, const Fixed*> fixed_by_name_;
};

}  // namespace lazuli::packages
