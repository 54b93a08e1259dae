// The modules that `push DIR` publishes.
#include <algorithm>

#include "syntax/cabal.h"
#include "syntax/characters.h"
#include "syntax/imports.h"
#include "syntax/module_text.h"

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
                 read_module(path, lookup_).summary.name != "Main") {
        names_.push_back(name);
      }
    }
    open_.erase(real);
  }

  const Lookup& lookup_;
  std::set<fs::path> open_;
  size_t folders_ = 0;
  std::vector<std::string> names_;
};

std::vector<ModuleFile> read_all(const fs::path& folder, std::vector<std::string> names,
                                 const Lookup& lookup) {
  if (names.empty()) throw Error("{} has no modules: A.B must be in A/B.hs", folder.string());
  std::ranges::sort(names);
  names.emplace_back("Prelude");
  return read_imports(lookup.folders[0] / "", names, lookup);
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

}  // namespace

std::vector<ModuleFile> read_package(const fs::path& folder, const std::vector<std::string>& extensions) {
  std::vector<fs::path> cabal_files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    // Editors and archivers leave files such as .#a.cabal and ._a.cabal.
    if (entry.path().extension() == ".cabal" && !entry.path().filename().native().starts_with('.') &&
        !entry.is_directory())
      cabal_files.push_back(entry);
  }
  if (cabal_files.size() > 1) throw Error("{} has several Cabal files", folder.string());
  if (cabal_files.empty()) {
    if (exists(folder / "package.yaml"))
      throw Error("{} has a package.yaml: run hpack to make its Cabal file", folder.string());
    const Lookup lookup{.folders = {folder}, .extensions = extensions};
    return read_all(folder, Walk(lookup).names(), lookup);
  }
  CabalLibrary library = read_cabal_file(cabal_files[0]);
  std::ranges::copy(extensions, std::back_inserter(library.lookup.extensions));
  std::vector<std::string> names = library.exposed;
  std::ranges::copy(library.hidden, std::back_inserter(names));
  std::vector<ModuleFile> modules = read_all(folder, std::move(names), library.lookup);
  hide_unexposed(modules, library);
  return modules;
}

}  // namespace lazuli::syntax
