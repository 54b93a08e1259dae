#include "syntax/cabal_project.h"

#include "base/file.h"
#include "syntax/cabal_layout.h"
#include "syntax/ghc_options.h"
#include "syntax/limits.h"

namespace lazuli::syntax {
namespace {

bool changes_code(const CabalItem& field, const std::string& package) {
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
  return field.name == "flags" && !field.text.empty();
}

void check(const std::vector<CabalItem>& items, const std::string& package) {
  for (const CabalItem& item : items) {
    if (item.is_field && changes_code(item, package))
      unsupported(item.position, "a project's setting that changes the code; move it to the Cabal file");
    if (item.name != "package" || item.text == package || item.text == "*") check(item.inside, package);
  }
}

}  // namespace

void refuse_project_settings(const std::filesystem::path& folder, const std::string& package) {
  for (const char* name : {"cabal.project", "cabal.project.local", "cabal.project.freeze"}) {
    if (!exists(folder / name)) continue;
    const SourceFile file(folder / name, read_file(folder / name, kMaxFileBytes), SourceFile::Origin::User);
    check(read_cabal_items(file), package);
  }
}

}  // namespace lazuli::syntax
