#include "syntax/read_package.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "syntax/characters.h"
#include "syntax/imports.h"
#include "syntax/module_text.h"
#include "syntax/packages.h"

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFolders = 10000;  // Links can lead to one folder in very many ways.

// Finds the modules whose paths spell their names. Setup.hs and the like hold Main.
class Walk {
 public:
  explicit Walk(const Lookup& lookup) : lookup_(lookup) { enter(lookup.folders[0], ""); }

  std::vector<std::string> names() && { return std::move(names_); }

 private:
  void enter(const fs::path& folder, const std::string& prefix) {
    const fs::path real = fs::canonical(folder);
    if (!open_.insert(real).second) return;
    if (++folders_ > kMaxFolders) throw Error("{} has too many folders", lookup_.folders[0].string());
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      const fs::path& path = entry.path();
      if (classify(decode_utf8(path.filename().native()).code) != CharClass::Large) continue;
      const std::string name = prefix + path.stem().string();
      if (!path.has_extension()) {
        if (!entry.exists())
          throw Error("{} is a link to nothing, and could stand for modules", path.string());
        if (entry.is_directory()) enter(path, name + ".");
      } else if ((path.extension() == ".hs" || path.extension() == ".lhs") && name != "Main" &&
                 !holds_main(path)) {
        names_.push_back(name);
      }
    }
    open_.erase(real);
  }

  // One that cannot be read gives its error with those of the other modules.
  [[nodiscard]] bool holds_main(const fs::path& path) const {
    try {
      return read_module(path, lookup_).summary.name == "Main";
    } catch (const Error&) {
      return false;
    }
  }

  const Lookup& lookup_;
  std::set<fs::path> open_;
  size_t folders_ = 0;
  std::vector<std::string> names_;
};

Package read_all(const fs::path& folder, std::vector<std::string> names, const Lookup& lookup) {
  if (names.empty()) throw Error("{} has no modules: A.B must be in A/B.hs", folder.string());
  std::ranges::sort(names);
  names.emplace_back("Prelude");
  Package package;
  package.modules = read_imports(lookup.folders[0] / "", names, lookup, &package.unread);
  return package;
}

// Of the module that Cabal would make, only `version` means anything here.
void add_paths_module(std::vector<ModuleFile>& modules, const CabalLibrary& library) {
  const std::string name = "Paths_" + absl::StrReplaceAll(library.package, {{"-", "_"}});
  const auto imports_it = [&](const ModuleFile& module) {
    return std::ranges::count(module.summary.imports, name) > 0;
  };
  if (std::ranges::none_of(modules, imports_it) || find_module(library.lookup.folders, name)) return;
  ModuleFile& made = modules.emplace_back(ModuleFile{
      name + ".hs",
      fmt::format(
          "module {} (version) where\nimport Data.Version\nversion :: Version\nversion = makeVersion [{}]\n",
          name, fmt::join(parse_version(library.version), ", "))});
  made.summary = summarise_module(made.file_name, made.text);
}

// See Note [Hidden modules]. One that is imported, but that the Cabal file does not list, is hidden too.
void hide_unexposed(std::vector<ModuleFile>& modules, const CabalLibrary& library) {
  std::set<std::string> hidden;
  for (const ModuleFile& module : modules) hidden.insert(module.summary.name);
  for (const std::string& name : library.exposed) hidden.erase(name);
  if (hidden.contains("Prelude")) throw Error("a package cannot have a Prelude of its own");
  for (ModuleFile& module : modules) {
    std::vector<std::string> names = module.summary.imports;
    names.push_back(module.summary.name);
    std::erase_if(names, [&](const std::string& name) { return !hidden.contains(name); });
    if (names.empty()) continue;
    for (std::string& name : names) name.insert(0, library.package + ":");
    module.text = with_hidden(module.file_name, names, module.text);
    module.summary = summarise_module(module.file_name, module.text);
  }
}

std::vector<fs::path> cabal_files_in(const fs::path& folder, fs::directory_options options = {}) {
  std::vector<fs::path> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, options)) {
    // Editors and archivers leave files such as .#a.cabal and ._a.cabal.
    if (entry.path().extension() == ".cabal" && !entry.path().filename().native().starts_with('.') &&
        !entry.is_directory())
      files.push_back(entry);
  }
  return files;
}

CabalLibrary library_of(const std::vector<fs::path>& cabal_files,
                        const std::vector<std::string>& extensions) {
  if (cabal_files.size() > 1)
    throw Error("{} has several Cabal files", cabal_files[0].parent_path().string());
  CabalLibrary library = read_cabal_file(cabal_files[0]);
  std::ranges::copy(extensions, std::back_inserter(library.lookup.extensions));
  return library;
}

Package read_part(const fs::path& file, const std::string& name, CabalLibrary library) {
  if (std::ranges::count(library.exposed, name) == 0) {
    throw Error("{} is the hidden {}:{}, and so cannot be pushed alone: push its package's folder",
                file.string(), library.package, name);
  }
  Package part{.modules = {read_module(file, library.lookup)}};
  const ModuleSummary& summary = part.modules[0].summary;
  if (summary.name != name) {
    throw Error("{}:1:1: error: the package {} has this file as `{}`, but it holds the module `{}`",
                file.string(), library.package, name, summary.name);
  }
  Lookup unexposed = library.lookup;
  unexposed.skipped.insert(library.exposed.begin(), library.exposed.end());
  std::ranges::move(read_imports(unexposed.folders[0] / "", summary.imports, unexposed),
                    std::back_inserter(part.modules));
  add_paths_module(part.modules, library);
  hide_unexposed(part.modules, library);
  std::ranges::remove_copy(library.exposed, std::back_inserter(part.left_out), name);
  for (const std::string& hidden : library.hidden) part.left_out.push_back(library.package + ":" + hidden);
  part.library = std::move(library);
  return part;
}

struct Listing {
  std::string module;
  CabalLibrary library;
};

// In the nearest Cabal file above `path`, which is a whole path of the file.
std::optional<Listing> listing_of(const fs::path& file, const fs::path& path,
                                  const std::vector<std::string>& extensions) {
  std::string name = path.stem();
  std::set<std::string> names{name};  // That its path could spell.
  fs::path folder = path.parent_path();
  std::vector<fs::path> cabal_files;
  while ((cabal_files = cabal_files_in(folder, fs::directory_options::skip_permission_denied)).empty()) {
    if (!folder.has_relative_path()) return std::nullopt;
    names.insert(name.insert(0, folder.filename().string() + "."));
    folder = folder.parent_path();
  }
  if (std::ranges::none_of(cabal_files, [&](const fs::path& one) { return may_have_module(one, names); }))
    return std::nullopt;
  CabalLibrary library = library_of(cabal_files, extensions);
  for (const std::string& module : names) {
    const std::optional<fs::path> found = find_module(library.lookup.folders, module);
    const bool is_listed =
        std::ranges::count(library.exposed, module) + std::ranges::count(library.hidden, module) > 0;
    if (is_listed && found && fs::equivalent(*found, file)) return Listing{module, std::move(library)};
  }
  return std::nullopt;
}

std::optional<Listing> listing_of(const fs::path& file, const std::vector<std::string>& extensions) {
  if (!fs::is_regular_file(file)) return std::nullopt;
  // A link may stand in a package, or lead into one.
  std::error_code nameless;
  for (const fs::path& path : {absolute(file).lexically_normal(), canonical(file, nameless)}) {
    if (!fs::equivalent(path, file, nameless)) continue;
    if (std::optional<Listing> listing = listing_of(file, path, extensions)) return listing;
  }
  return std::nullopt;
}

bool is_inside_a_package(fs::path folder) {
  while (folder.has_relative_path()) {
    folder = folder.parent_path();
    if (!cabal_files_in(folder, fs::directory_options::skip_permission_denied).empty()) return true;
  }
  return false;
}

// For a module of a plain folder inside a package.
void refuse_loss_of_options(const ModuleFile& module, const std::vector<std::string>& extensions) {
  std::optional<Listing> listing = listing_of(module.file_name, extensions);
  if (!listing) return;
  Lookup& lookup = listing->library.lookup;
  // Those that were given on the command line are not lost.
  std::erase_if(lookup.extensions,
                [&](const std::string& one) { return std::ranges::count(extensions, one) > 0; });
  std::ranges::copy(extensions, std::back_inserter(lookup.extensions));
  if (read_module(module.file_name, lookup).text == module.text) return;
  throw Error("{} would lose the options of the package {}: push {}, or a copy of this folder outside it",
              module.file_name, listing->library.package, lookup.package_folder.string());
}

}  // namespace

Package read_package(const fs::path& folder, const std::vector<std::string>& extensions) {
  const std::vector<fs::path> cabal_files = cabal_files_in(folder);
  if (cabal_files.empty()) {
    if (exists(folder / "package.yaml"))
      throw Error("{} has a package.yaml: run hpack to make its Cabal file", folder.string());
    const Lookup lookup{.folders = {folder}, .extensions = extensions};
    Package plain = read_all(folder, Walk(lookup).names(), lookup);
    if (is_inside_a_package(absolute(folder).lexically_normal()) || is_inside_a_package(canonical(folder))) {
      for (const ModuleFile& module : plain.modules) refuse_loss_of_options(module, extensions);
    }
    return plain;
  }
  CabalLibrary library = library_of(cabal_files, extensions);
  std::vector<std::string> names = library.exposed;
  std::ranges::copy(library.hidden, std::back_inserter(names));
  Package package = read_all(folder, std::move(names), library.lookup);
  add_paths_module(package.modules, library);
  hide_unexposed(package.modules, library);
  package.library = std::move(library);
  return package;
}

Package read_alone(const fs::path& file, const std::vector<std::string>& extensions) {
  if (std::optional<Listing> listing = listing_of(file, extensions))
    return read_part(file, listing->module, std::move(listing->library));
  return {.modules = {read_module(file, {.extensions = extensions})}};
}

}  // namespace lazuli::syntax
