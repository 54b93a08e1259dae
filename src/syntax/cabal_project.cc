#include "syntax/cabal_project.h"

#include <set>

#include "base/file.h"
#include "syntax/cabal_layout.h"
#include "syntax/ghc_options.h"
#include "syntax/limits.h"

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

bool changes_code(const CabalItem& field, const std::string& package, bool has_turned_flags) {
  const auto words = [&](WordRule rule) { return split_words(field.text, rule, field.position); };
  if (field.name == "ghc-options") {
    GhcOptions options;
    options.add(words(WordRule::Spaces), field.position);
    return !options.extensions.empty() || !options.macros.empty() || !options.include_folders.empty();
  }
  if (field.name == "constraints") {
    bool follows_package = false;
    for (const std::string& word : words(WordRule::SpacesAndCommas)) {
      if (follows_package && (word.starts_with('+') || word.starts_with('-'))) return true;
      follows_package = word == package || word == "any." + package;
    }
  }
  if (field.name == "allow-newer" || field.name == "allow-older") return has_turned_flags;
  return field.name == "flags" && !field.text.empty();
}

void check(const std::vector<CabalItem>& items, const std::string& package, bool has_turned_flags) {
  for (const CabalItem& item : items) {
    if (item.is_field && changes_code(item, package, has_turned_flags))
      unsupported(item.position, "a project's setting that changes the code; move it to the Cabal file");
    if (item.name != "package" || item.text == package || item.text == "*")
      check(item.inside, package, has_turned_flags);
  }
}

// The nearest with a cabal.project, from this folder upwards, or else the folder itself.
fs::path project_folder(const fs::path& folder) {
  for (fs::path above = folder; above.has_relative_path(); above = above.parent_path()) {
    if (exists(above / "cabal.project")) return above;
  }
  return folder;
}

}  // namespace

void refuse_project_settings(const fs::path& folder, const std::string& package, bool has_turned_flags) {
  // A link to a package may stand in one project, and lead into another.
  for (const fs::path& project :
       std::set{project_folder(absolute(folder).lexically_normal()), project_folder(canonical(folder))}) {
    for (const char* name : {"cabal.project", "cabal.project.local", "cabal.project.freeze"}) {
      if (!exists(project / name)) continue;
      const SourceFile file = cabal_source(project / name, read_file(project / name, kMaxFileBytes));
      check(read_cabal_items(file), package, has_turned_flags);
    }
  }
}

}  // namespace lazuli::syntax
