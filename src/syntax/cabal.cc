#include "syntax/cabal.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/file.h"
#include "syntax/cabal_conditions.h"
#include "syntax/cabal_project.h"
#include "syntax/cabal_sections.h"
#include "syntax/extensions.h"
#include "syntax/ghc_options.h"
#include "syntax/macros.h"
#include "syntax/packages.h"

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxBytes = 1 << 20;

class Reader {
 public:
  Reader(fs::path folder, CabalSections sections)
      : folder_(std::move(folder)), sections_(std::move(sections)) {}

  CabalLibrary read() && {
    out_.lookup.package_folder = folder_;
    refuse_other_builds();
    read_packages();
    refuse_project_settings(folder_, out_.package, sections_.has_turned_flags);
    read_folders();
    read_options();
    out_.exposed = modules("exposed-modules");
    out_.hidden = modules("other-modules");
    read_reexports();
    return std::move(out_);
  }

 private:
  struct Word {
    std::string text;
    Position position;
  };

  // Without repeats.
  [[nodiscard]] std::vector<Word> list(std::string_view name) const {
    std::vector<Word> words;
    std::set<std::string> seen;
    for (const CabalItem* field : named(sections_.library, name)) {
      for (const std::string& word : split_words(field->text, WordRule::SpacesAndCommas, field->position)) {
        if (seen.insert(word).second) words.push_back({word, field->position});
      }
    }
    return words;
  }

  void refuse_other_builds() const {
    for (const CabalItem* field : named(sections_.package, "build-type")) {
      if (!absl::EqualsIgnoreCase(field->text, "Simple"))
        unsupported(field->position, "a package that its own scripts build; if it needs none, write Simple");
    }
    for (const CabalItem* field : sections_.library) {
      if (field->name == "buildable" && !truth_of(*field))
        fail(field->position, "Cabal would not build this library");
      if ((field->name == "mixins" || field->name == "signatures") && !field->text.empty())
        unsupported(field->position, fmt::format("the field `{}`", field->name));
    }
    for (const Word& word : list("reexported-modules")) {
      if (word.text == "as") unsupported(word.position, "a module that is exported under another name");
    }
  }

  [[nodiscard]] std::string of_package(std::string_view name, const auto& is_valid) const {
    const CabalFields fields = named(sections_.package, name);
    if (fields.empty()) throw Error("the Cabal file in {} has no field `{}`", folder_.string(), name);
    if (!is_valid(fields.back()->text)) fail(fields.back()->position, "this is not a package's {}", name);
    return fields.back()->text;
  }

  void read_packages() {
    out_.package = of_package("name", is_package_name);
    out_.version =
        of_package("version", [](const std::string& text) { return !parse_version(text).empty(); });
    for (const CabalItem* field : named(sections_.library, "build-depends")) {
      for (const auto& [name, bounds, range] : dependencies_of(*field)) {
        if (name == out_.package || std::ranges::count(sections_.inner_libraries, name) > 0)
          unsupported(field->position, "a library that needs another library of its own package");
        const Position at = field->position;
        if (bounds == Bounds::Unmet)
          fail(at, "`build-depends` has {0} {1}, but the library follows {0}-{2}", name, range,
               library_version(name));
        if (bounds == Bounds::Unknown && range != "-any")
          out_.bounds.push_back(
              {name, range, fmt::format("{}:{}", at.file->base_name(), at.file->line_of(at.offset))});
        out_.needs.push_back(name);
        out_.lookup.packages[name] = library_version(name);
      }
    }
    out_.lookup.packages[out_.package] = out_.version;
    out_.lookup.macros = cabal_macros(out_.package, out_.version);
  }

  void read_reexports() {
    for (const auto& [text, position] : list("reexported-modules")) {
      const size_t colon = text.find(':');
      if (!is_module_name(without_package(text))) fail(position, "`{}` is not a module's name", text);
      if (colon != std::string::npos && std::ranges::count(out_.needs, text.substr(0, colon)) == 0)
        fail(position, "{} is of a package that is not in `build-depends`", text);
      out_.reexports.push_back(text);
    }
  }

  [[nodiscard]] fs::path inner_folder(const std::string& name, Position position) const {
    fs::path folder = (folder_ / name).lexically_normal();
    const fs::path way = fs::relative(fs::absolute(folder), folder_);
    if (way.empty() || *way.begin() == "..") fail(position, "the folder {} is outside the package", name);
    return folder;
  }

  void read_folders() {
    std::vector<fs::path>& folders = out_.lookup.folders;
    for (const CabalItem* field : sections_.library) {
      if (field->name != "hs-source-dirs" && field->name != "hs-source-dir") continue;
      for (const std::string& name : split_words(field->text, WordRule::SpacesAndCommas, field->position))
        folders.push_back(inner_folder(name, field->position));
    }
    if (folders.empty()) folders.push_back(folder_);
  }

  void read_options() {
    GhcOptions options{.macros = out_.lookup.macros};
    for (const Word& word : list("default-language")) {
      if (word.text != "Haskell98" && word.text != "Haskell2010")
        unsupported(word.position, "the language " + word.text);
    }
    for (const char* name : {"extensions", "default-extensions"}) {
      for (const Word& word : list(name)) {
        Extensions().enable(word.text, word.position);
        options.extensions.push_back(word.text);
      }
    }
    for (const CabalItem* field : named(sections_.library, "cpp-options")) {
      std::string option;
      for (const std::string& word : split_words(field->text, WordRule::Spaces, field->position)) {
        option += word;
        if (option != "-D" && option != "-U" && option != "-I")
          options.add_for_preprocessor(std::exchange(option, {}), field->position);
      }
      if (!option.empty()) fail(field->position, "{} needs a value", option);
    }
    for (const Word& word : list("include-dirs")) options.include_folders.push_back(word.text);
    for (const CabalItem* field : named(sections_.library, "ghc-options"))
      options.add(split_words(field->text, WordRule::Spaces, field->position), field->position);
    out_.lookup.extensions = std::move(options.extensions);
    out_.lookup.macros = std::move(options.macros);
    out_.lookup.include_folders = std::move(options.include_folders);
  }

  // Cabal gives GHC the module's name, which GHC first tries as a file's.
  void refuse_stray_file(const std::string& module, const fs::path& file, Position position) const {
    for (const char* ending : {".hs", ".lhs"}) {
      const fs::path stray = folder_ / (module + ending);
      if (!fs::exists(stray)) continue;
      if (fs::equivalent(stray, file)) return;
      fail(position, "this means {}, but GHC would take {} for it: remove one", file.string(),
           stray.string());
    }
  }

  [[nodiscard]] std::vector<std::string> modules(std::string_view field) const {
    std::vector<std::string> names;
    for (const auto& [name, position] : list(field)) {
      if (!is_module_name(name)) fail(position, "`{}` is not a module's name", name);
      // Cabal takes such a file before any plain one.
      if (const auto file =
              find_module(out_.lookup.folders, name, {".gc", ".chs", ".hsc", ".x", ".y", ".ly", ".cpphs"}))
        unsupported(position, fmt::format("a module that a tool makes from {}", file->string()));
      if (const auto file = find_module(out_.lookup.folders, name)) {
        refuse_stray_file(name, *file, position);
        names.push_back(name);
      } else if (name != "Paths_" + absl::StrReplaceAll(out_.package, {{"-", "_"}})) {
        fail(position, "the package has no file for the module {}", name);
      }
    }
    return names;
  }

  fs::path folder_;
  CabalSections sections_;
  CabalLibrary out_;
};

SourceFile source_of(const fs::path& file) {
  const std::string text = read_file(file, kMaxBytes);
  if (text.size() > kMaxBytes) throw Error("{}: cannot read a file of over 1 MiB", file.string());
  return cabal_source(file.string(), text);
}

bool lists_any(const CabalItem& item, const std::set<std::string>& names) {
  if (item.name != "exposed-modules" && item.name != "other-modules")
    return std::ranges::any_of(item.inside, [&](const CabalItem& inner) { return lists_any(inner, names); });
  return std::ranges::any_of(split_words(item.text, WordRule::SpacesAndCommas, item.position),
                             [&](const std::string& word) { return names.contains(word); });
}

// A file from before Cabal 1.2 has only fields. Those before the first `executable` describe the library.
std::vector<CabalItem> items_of(const SourceFile& source) {
  std::vector<CabalItem> items = read_cabal_items(source);
  const auto programs = std::ranges::find(items, "executable", &CabalItem::name);
  const auto exposed = std::ranges::find(items.begin(), programs, "exposed-modules", &CabalItem::name);
  if (exposed == programs || !std::ranges::all_of(items, &CabalItem::is_field)) return items;
  items.erase(programs, items.end());
  items.push_back({.position = exposed->position, .name = "library", .inside = items});
  return items;
}

}  // namespace

CabalLibrary read_cabal_file(const fs::path& file) {
  const SourceFile source = source_of(file);
  const std::vector<CabalItem> items = items_of(source);
  return Reader(file.has_parent_path() ? file.parent_path() : ".", select_fields(items, source)).read();
}

bool may_have_module(const fs::path& file, const std::set<std::string>& names) {
  const SourceFile source = source_of(file);
  return std::ranges::any_of(items_of(source), [&](const CabalItem& item) {
    return item.name == "library" && item.text.empty() && lists_any(item, names);
  });
}

}  // namespace lazuli::syntax
