#include "packages/file_push.h"

#include <algorithm>

#include "packages/bounds.h"
#include "syntax/packages.h"

namespace lazuli::packages {
namespace {

Module version_of(const std::string& name, uint64_t version) {
  Module module;
  module.set_name(name);
  module.set_version(version);
  return module;
}

// Whether a push with no name is still the package of this file. If another push has taken over some of its
// modules, to push those again would undo that one, and to leave the rest would keep the file from them.
bool is_still_package(Catalogue& catalogue, const Manifest& push, const std::string& file) {
  const Module* taken = nullptr;
  const Module* kept = nullptr;
  for_each_answered(push.modules(), [&](const Module& module) {
    const Manifest* last = catalogue.push_of(module.name());
    if (last == nullptr || find(*last, module.name())->version() != module.version()) {
      taken = &module;
    } else if (module.name() != file) {
      kept = &module;
    }
  });
  if (taken != nullptr && kept != nullptr) {
    throw Refusal("{} was pushed with {} and {}, and {} has since been pushed elsewhere: push the folder",
                  file, kept->name(), taken->name(), taken->name());
  }
  return taken == nullptr;
}

const Manifest* push_before(Catalogue& catalogue, const std::string& name, const CabalFile& cabal) {
  catalogue.foresee(name);
  if (!cabal.name().empty()) {
    if (const Manifest* own = catalogue.push_of(seal_of(catalogue.user(), cabal.name()))) return own;
  }
  const Manifest* push = catalogue.push_of(name);
  if (push == nullptr || push->owner() != catalogue.user() || push->is_lone_file()) return nullptr;
  if (!push->package().empty()) {
    if (!cabal.name().empty() && cabal.name() != push->package()) return nullptr;
    if (const Manifest* newest = catalogue.push_of(seal_of(*push)))
      return find(*newest, name) != nullptr ? newest : nullptr;
  }
  return is_still_package(catalogue, *push, name) ? push : nullptr;
}

// The other modules stay as they were pushed, so the Cabal file must still describe them.
void require_same_package(const Manifest& before, const File& file, const CabalFile& cabal) {
  for (const Module& module : before.modules()) {
    const std::string plain(syntax::without_package(module.name()));
    const bool is_exposed = plain == file.module || lists(cabal.left_out(), plain);
    if (is_exposed != (plain == module.name())) {
      throw Refusal("the package {} now {} {}: push its folder", cabal.name(),
                    is_exposed ? "exposes" : "hides or drops", plain);
    }
    if (module.name() != file.module && !before.cabal().name().empty() &&
        before.cabal().version() != cabal.version()) {
      throw Refusal("the package is now {}-{}, but {} was pushed with {}: push its folder", cabal.name(),
                    cabal.version(), describe(module), describe_version(before));
    }
  }
}

// A file that is pushed alone cannot import hidden modules, so it would get any others of their names.
void refuse_hidden_imports(const Manifest& before, const File& file) {
  for (const std::string& name : file.imports) {
    if (const Module* hidden = find(before, before.package() + ":" + name)) {
      throw Refusal(
          "{} came with the hidden {}, but {} alone would import another {}: push its package's folder",
          file.module, hidden->name(), file.file_name, name);
    }
  }
}

}  // namespace

FilePush complete_push(Catalogue& catalogue, const File& file, const CabalFile& cabal) {
  FilePush push{.cabal = cabal};
  const Manifest* before = push_before(catalogue, file.module, cabal);
  if (before != nullptr) {
    refuse_hidden_imports(*before, file);
    if (cabal.name().empty()) {
      push.cabal = before->cabal();
    } else {
      require_same_package(*before, file, cabal);
    }
    push.modules.assign(before->modules().begin(), before->modules().end());
    for (const Module& module : before->modules()) {
      if (before->cabal().name().empty()) push.follows.push_back(version_of(module.name(), module.version()));
    }
  } else if (cabal.name().empty()) {
    // The store reads a lone file that follows a package's module as a part of that package.
    const Manifest* last = catalogue.push_of(file.module);
    push.is_lone_file = last == nullptr || last->is_lone_file();
  }
  if (!push.cabal.name().empty()) {
    const bool is_sealed = before != nullptr && !before->cabal().name().empty();
    push.follows.push_back(
        version_of(seal_of(catalogue.user(), push.cabal.name()), is_sealed ? before->number() : 0));
  }
  const auto place = std::ranges::find(push.modules, file.module, &Module::name);
  (place == push.modules.end() ? push.modules.emplace_back() : *place) = version_of(file.module, 0);

  auto& left_out = *push.cabal.mutable_left_out();
  const auto is_there = [&](const std::string& name) {
    return std::ranges::count(push.modules, name, &Module::name) > 0;
  };
  left_out.erase(std::remove_if(left_out.begin(), left_out.end(), is_there), left_out.end());
  return push;
}

}  // namespace lazuli::packages
