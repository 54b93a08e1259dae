#include "syntax/imports.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <optional>

#include "base/file.h"
#include "syntax/cabal.h"
#include "syntax/lexer.h"
#include "syntax/limits.h"
#include "syntax/parser.h"
#include "syntax/preprocess.h"

namespace lazuli::syntax {
namespace {

namespace fs = std::filesystem;

std::optional<fs::path> find_module(const std::vector<fs::path>& folders, std::string module) {
  std::ranges::replace(module, '.', '/');
  for (const fs::path& folder : folders) {
    for (const char* extension : {".hs", ".lhs"}) {
      fs::path file = folder / (module + extension);
      std::error_code unreadable;
      if (is_regular_file(file, unreadable)) return file;
    }
  }
  return std::nullopt;
}

void check_size(const fs::path& file, size_t bytes) {
  if (bytes > kMaxProgramBytes)
    throw ProgramTooLarge("{}: a program's source may be at most {} MiB", file.string(),
                          kMaxProgramBytes >> 20);
}

std::string self_contained(const fs::path& path, std::string text, Lookup lookup) {
  const auto as_code = [&](const std::string& code) {
    return absl::EndsWithIgnoreCase(path.string(), ".lhs") ? "\\begin{code}\n" + code + "\\end{code}\n"
                                                           : code;
  };
  const bool is_literate = !as_code("").empty();
  const SourceFile file(path.string(), text, SourceFile::Origin::User);
  if (std::ranges::count(lookup.extensions, "CPP") > 0 || leading_extensions(file).has(Extension::CPP)) {
    lookup.folders.push_back(path.parent_path());
    text = as_code((is_literate ? line_marker(1) : "") + preprocess(file, lookup.folders));
  }
  if (lookup.extensions.empty()) return text;
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return as_code(fmt::format("{{-# LANGUAGE {} #-}}\n{}", absl::StrJoin(lookup.extensions, ", "),
                             line_marker(is_literate ? 0 : 1))) +
         text;
}

// Those whose paths spell their names. Setup.hs and the like hold Main.
std::vector<std::string> modules_under(const fs::path& folder, const Lookup& lookup) {
  std::vector<std::string> names;
  for (auto entry = fs::recursive_directory_iterator(folder); entry != end(entry); ++entry) {
    const fs::path& path = entry->path();
    if (!absl::ascii_isupper(path.filename().string()[0]) || (entry.depth() == 0 && path.stem() == "Main")) {
      entry.disable_recursion_pending();
    } else if ((path.extension() == ".hs" || path.extension() == ".lhs") &&
               read_module(path, lookup).summary.name != "Main") {
      std::ranges::replace(names.emplace_back(path.lexically_relative(folder).replace_extension()), '/', '.');
    }
  }
  return names;
}

}  // namespace

ModuleSummary summarise_module(const std::string& file_name, std::string_view text) {
  Arena arena;
  const SourceFile file(file_name, text, SourceFile::Origin::User);
  const Module* module = Parser(file, arena).module(Parser::Extent::Imports);
  ModuleSummary summary{.name = std::string(module->name.text())};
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
  return module;
}

std::vector<ModuleFile> read_program(const fs::path& main_file, const Lookup& lookup) {
  ModuleFile main = read_module(main_file, lookup);
  Lookup others = lookup;
  others.skipped.insert(main.summary.name);
  std::vector<ModuleFile> modules = read_imports(main_file, main.summary.imports, others);
  modules.insert(modules.begin(), std::move(main));
  size_t total_bytes = 0;
  for (const ModuleFile& module : modules) check_size(main_file, total_bytes += module.text.size());
  return modules;
}

std::vector<ModuleFile> read_imports(const fs::path& main_file, std::vector<std::string> names,
                                     const Lookup& lookup) {
  std::vector<fs::path> folders{main_file.parent_path()};
  folders.insert(folders.end(), lookup.folders.begin(), lookup.folders.end());
  std::vector<ModuleFile> modules;
  std::set<std::string> seen = lookup.skipped;
  size_t total_bytes = 0;
  for (size_t next = 0; next < names.size(); ++next) {
    const std::string name = names[next];
    const std::optional<fs::path> file = seen.insert(name).second ? find_module(folders, name) : std::nullopt;
    if (!file) continue;
    const ModuleFile& found =
        modules.emplace_back(read_module(*file, {.folders = folders, .extensions = lookup.extensions}));
    check_size(main_file, total_bytes += found.text.size());
    if (found.summary.name != name) {
      throw Error("{}:1:1: error: this file is imported as `{}`, but it holds the module `{}`",
                  found.file_name, name, found.summary.name);
    }
    names.insert(names.end(), found.summary.imports.begin(), found.summary.imports.end());
  }
  return modules;
}

std::vector<ModuleFile> read_package(const fs::path& folder, const std::vector<std::string>& extensions) {
  std::vector<fs::path> cabal_files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().extension() == ".cabal") cabal_files.push_back(entry);
  }
  if (cabal_files.size() > 1) throw Error("{} has several Cabal files", folder.string());
  auto [names, lookup] = cabal_files.empty() ? CabalLibrary{{}, {{folder}}} : read_cabal_file(cabal_files[0]);
  std::ranges::copy(extensions, std::back_inserter(lookup.extensions));
  if (cabal_files.empty()) names = modules_under(folder, lookup);
  if (names.empty()) throw Error("{} has no modules: A.B must be in A/B.hs", folder.string());
  std::ranges::sort(names);
  for (const std::string& name : names) {
    if (!find_module(lookup.folders, name))
      throw Error("{} has no file for the module {}", folder.string(), name);
  }
  return read_imports(lookup.folders[0] / "", names, lookup);
}

}  // namespace lazuli::syntax
