#include "syntax/imports.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>

#include "base/file.h"
#include "syntax/limits.h"
#include "syntax/module_text.h"
#include "syntax/packages.h"
#include "syntax/parser.h"

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

void check_size(const fs::path& file, size_t bytes) {
  if (bytes > kMaxProgramBytes)
    throw ProgramTooLarge("{}: a program's source may be at most {} MiB", file.string(),
                          kMaxProgramBytes >> 20);
}

ModuleFile read_as(const std::string& name, const fs::path& file, const Lookup& lookup) {
  ModuleFile found = read_module(file, lookup);
  if (found.summary.name == name) return found;
  throw Error("{}:1:1: error: this file is imported as `{}`, but it holds the module `{}`", found.file_name,
              name, found.summary.name);
}

}  // namespace

std::optional<fs::path> find_module(const std::vector<fs::path>& folders, std::string module,
                                    std::initializer_list<const char*> endings) {
  std::ranges::replace(module, '.', '/');
  for (const fs::path& folder : folders) {
    for (const char* ending : endings) {
      fs::path file = folder / (module + ending);
      // To pass over a folder that cannot be read, or a broken link, would give the import another meaning.
      std::error_code error;
      const fs::file_status status = fs::status(file, error);
      if (is_regular_file(status)) return file;
      if (error == std::errc::permission_denied)
        throw Error("cannot read {}: {}", file.string(), error.message());
      if (!exists(status) && is_symlink(file, error)) throw Error("{} is a link to nothing", file.string());
    }
  }
  return std::nullopt;
}

ModuleSummary summarise_module(const std::string& file_name, std::string_view text) {
  Arena arena;
  const SourceFile file(file_name, text, SourceFile::Origin::User);
  const Module* module = Parser(file, arena).module(Parser::Extent::Imports);
  ModuleSummary summary{.name = std::string(module->name.text())};
  summary.has_implicit_prelude = !module->extensions.has(Extension::NoImplicitPrelude);
  absl::flat_hash_set<Name> seen;
  for (const Import& import : module->imports) {
    if (seen.insert(import.module_name).second) summary.imports.emplace_back(import.module_name.text());
  }
  return summary;
}

ModuleFile read_module(const fs::path& file, const Lookup& lookup) {
  ModuleFile module{file.string(), read_file(file, kMaxProgramBytes)};
  check_size(file, module.text.size());
  module.text = self_contained(file, std::move(module.text), lookup);
  module.summary = summarise_module(module.file_name, module.text);
  // A file with the pragma of Note [Hidden modules] means the same only among the other files of its job.
  for (const std::string& name : module.summary.imports) {
    if (without_package(name) == name || (lookup.package_folder.empty() && find_module(lookup.folders, name)))
      continue;
    throw Error(
        "{}:1:1: error: this file is from a job, in which it imported `{}`: to import `{}`, remove its "
        "LAZULI_HIDDEN pragma",
        module.file_name, name, without_package(name));
  }
  return module;
}

std::vector<ModuleFile> read_program(const fs::path& main_file, const Lookup& lookup) {
  ModuleFile main = read_module(main_file, lookup);
  Lookup others = lookup;
  others.skipped.insert(main.summary.name);
  std::vector<std::string> names = main.summary.imports;
  names.emplace_back("Prelude");
  std::vector<ModuleFile> modules = read_imports(main_file, std::move(names), others);
  modules.insert(modules.begin(), std::move(main));
  size_t total_bytes = 0;
  for (const ModuleFile& module : modules) check_size(main_file, total_bytes += module.text.size());
  return modules;
}

std::vector<ModuleFile> read_imports(const fs::path& main_file, std::vector<std::string> names,
                                     const Lookup& lookup, std::map<std::string, std::string>* unread) {
  Lookup whole = lookup;
  whole.folders.insert(whole.folders.begin(), main_file.parent_path());
  std::vector<ModuleFile> modules;
  std::set<std::string> seen = lookup.skipped;
  size_t total_bytes = 0;
  for (size_t next = 0; next < names.size(); ++next) {
    const std::string name = names[next];
    const std::optional<fs::path> file =
        seen.insert(name).second ? find_module(whole.folders, name) : std::nullopt;
    if (!file) continue;
    try {
      modules.push_back(read_as(name, *file, whole));
    } catch (const ProgramTooLarge&) {
      throw;
    } catch (const Error& error) {
      if (unread == nullptr) throw;
      unread->emplace(name, error.what());
      continue;
    }
    const ModuleFile& found = modules.back();
    check_size(main_file, total_bytes += found.text.size());
    names.insert(names.end(), found.summary.imports.begin(), found.summary.imports.end());
  }
  return modules;
}

}  // namespace lazuli::syntax
