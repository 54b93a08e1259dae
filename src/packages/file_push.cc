#include "packages/file_push.h"

#include <algorithm>

#include "packages/bounds.h"
#include "packages/folders.h"
#include "syntax/packages.h"

namespace lazuli::packages {
namespace {

Module version_of(const std::string& name, uint64_t version) {
  Module module;
  module.set_name(name);
  module.set_version(version);
  return module;
}

// Whether no other push has taken the module over since.
bool is_newest(Catalogue& catalogue, const Module& module) {
  const Manifest* last = catalogue.push_of(module.name());
  return last != nullptr && find(*last, module.name())->version() == module.version();
}

const Manifest* push_before(Catalogue& catalogue, const std::string& name, const CabalFile& cabal) {
  catalogue.foresee(name);
  if (const std::string seal = seal_of(catalogue.user(), cabal); !seal.empty()) {
    const Manifest* own = catalogue.push_of(seal);
    if (own != nullptr && !cabal.name().empty()) return own;
    // A later push with all of its modules is of the same folder, at another path.
    const Manifest* last = catalogue.push_of(name);
    if (own != nullptr && last != nullptr && find(*own, name) != nullptr &&
        !std::ranges::all_of(own->modules(),
                             [&](const Module& one) { return find(*last, one.name()) != nullptr; }))
      throw Refusal(
          "{} has since been pushed from elsewhere, so this file could be of two packages: push its folder",
          name);
  }
  const Manifest* push = catalogue.push_of(name);
  if (push == nullptr || push->owner() != catalogue.user() || push->is_lone_file()) return nullptr;
  if (!push->package().empty()) {
    if (!cabal.name().empty() && cabal.name() != push->package()) return nullptr;
    if (const Manifest* newest = catalogue.push_of(seal_of(*push)))
      return find(*newest, name) != nullptr ? newest : nullptr;
  }
  const auto is_later = [&](const std::string& seal) {
    const Manifest* newest = catalogue.push_of(seal);
    return newest != nullptr && newest->number() > push->number();
  };
  if (push->package().empty() && std::ranges::any_of(seals_of(*push), is_later)) return nullptr;
  // A plain folder whose other modules have all moved away is no package any more.
  bool is_left = push->modules_size() == 1;
  for_each_answered(push->modules(), [&](const Module& module) {
    if (module.name() != name && is_newest(catalogue, module)) is_left = true;
  });
  return is_left ? push : nullptr;
}

// To push such a module again would undo the other push, and to go alone would keep the file from the rest.
void refuse_moved_siblings(Catalogue& catalogue, const Manifest& before, const File& file) {
  for_each_answered(before.modules(), [&](const Module& module) {
    if (module.name() == file.module || is_newest(catalogue, module)) return;
    throw Refusal("{} belongs with {}, which has since been pushed elsewhere: push the folder", file.module,
                  module.name());
  });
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

// A file outside its package's folder cannot import hidden modules, so it would get any others of their
// names.
void refuse_hidden_imports(const Manifest& before, const File& file) {
  for (const std::string& name : file.imports) {
    if (const Module* hidden = find_hidden(before, name)) {
      throw Refusal(
          "{} came with the hidden {}, but {} alone would import another {}: push its package's folder",
          file.module, hidden->name(), file.file_name, name);
    }
  }
}

void require_same_hidden(const Manifest* before, const File& file, const std::vector<Module>& hidden) {
  for (const Module& module : hidden) {
    const Module* pushed = before != nullptr ? find(*before, module.name()) : nullptr;
    if (pushed != nullptr && pushed->hash() == module.hash()) continue;
    throw Refusal("{} needs the hidden {}, which {}: push its package's folder", file.file_name,
                  module.name(), pushed != nullptr ? "has changed" : "has not been pushed");
  }
}

}  // namespace

FilePush complete_push(Catalogue& catalogue, const File& file, const CabalFile& cabal,
                       const std::vector<Module>& hidden) {
  FilePush push{.cabal = cabal};
  push.cabal.clear_folder();
  const Manifest* before = push_before(catalogue, file.module, cabal);
  require_same_hidden(before, file, hidden);
  if (before != nullptr) {
    refuse_hidden_imports(*before, file);
    if (cabal.name().empty()) {
      push.cabal = before->cabal();
      // The folder may have been moved, or checked out again.
      if (have_common_seal(seals_of(catalogue.user(), cabal), seals_of(*before)))
        push.cabal.set_folder(cabal.folder());
      if (!push.cabal.name().empty()) push.cabal.clear_folder();
    } else {
      require_same_package(*before, file, cabal);
    }
    refuse_moved_siblings(catalogue, *before, file);
    push.modules.assign(before->modules().begin(), before->modules().end());
    for (const Module& module : before->modules()) {
      if (before->cabal().name().empty() || module.name() != file.module)
        push.follows.push_back(version_of(module.name(), module.version()));
    }
  } else if (cabal.name().empty()) {
    // The store reads a lone file that follows a package's module as a part of that package.
    const Manifest* last = catalogue.push_of(file.module);
    push.is_lone_file = last == nullptr || last->is_lone_file();
  }
  if (const std::string seal = seal_of(catalogue.user(), push.cabal); !seal.empty()) {
    const auto number_of = [&](const std::string& name) {
      const Manifest* last = catalogue.push_of(name);
      return last != nullptr ? last->number() : 0;
    };
    const std::vector<std::string> sealed =
        before != nullptr ? seals_of(before->owner(), before->cabal()) : std::vector<std::string>();
    for (const std::string& each : seals_of(catalogue.user(), push.cabal)) {
      const bool is_sealed = before != nullptr && std::ranges::count(sealed, each) > 0;
      push.follows.push_back(version_of(each, is_sealed                   ? before->number()
                                              : push.cabal.name().empty() ? number_of(each)
                                                                          : 0));
    }
    // A file that goes to another plain folder's package follows its own folder's seal too. From that the
    // store sees that the package is a guess, and checks it.
    const std::string own_seal = seal_of(catalogue.user(), cabal);
    if (push.cabal.name().empty() && !own_seal.empty() && own_seal != seal)
      push.follows.push_back(version_of(own_seal, number_of(own_seal)));
  }
  const auto place = std::ranges::find(push.modules, file.module, &Module::name);
  (place == push.modules.end() ? push.modules.emplace_back() : *place) = version_of(file.module, 0);

  auto& left_out = *push.cabal.mutable_left_out();
  const auto is_there = [&](const std::string& name) {
    return std::ranges::count(push.modules, name, &Module::name) > 0 ||
           (before != nullptr && name != syntax::without_package(name) &&
            find_hidden(*before, syntax::without_package(name)) != nullptr);
  };
  left_out.erase(std::remove_if(left_out.begin(), left_out.end(), is_there), left_out.end());
  return push;
}

}  // namespace lazuli::packages
