// Gathers a program's modules from its files. Thread-safe.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace lazuli::syntax {

struct ModuleSummary {
  std::string name;                  // "Main" if the file has no header.
  std::vector<std::string> imports;  // In order, without repeats. The implicit Prelude is not listed.
  bool has_implicit_prelude = false;
};

// Reads the header and the imports. A file name that ends in ".lhs" marks a literate file.
// Throws Error, with the position, if the text has a lexical error or its header or imports do not parse.
ModuleSummary summarise_module(const std::string& file_name, std::string_view text);

struct ModuleFile {
  std::string file_name;
  std::string text;
  ModuleSummary summary;
};

struct ProgramTooLarge : Error {
  using Error::Error;
};

struct Lookup {
  std::vector<std::filesystem::path> folders;  // Searched in order, after the main module's.
  std::set<std::string> skipped;               // Modules that are not to come from files.
  std::vector<std::string> extensions;         // For every file.

  // Only a Cabal file sets the rest.
  std::filesystem::path package_folder;
  std::vector<std::string> include_folders;  // From the package's folder.
  std::vector<std::string> macros;           // These two are as in Preprocessing.
  std::map<std::string, std::string> packages;
};

std::optional<std::filesystem::path> find_module(const std::vector<std::filesystem::path>& folders,
                                                 std::string module,
                                                 std::initializer_list<const char*> endings = {".hs",
                                                                                               ".lhs"});

// These throw ProgramTooLarge past the limit on a program's bytes, and Error for anything else. A text that
// they give stands by itself: it names the further extensions, and has been through the C preprocessor if it
// needs that.
ModuleFile read_module(const std::filesystem::path& file, const Lookup& lookup = {});

// The main module first, then each module that it needs and that has a file: A.B is A/B.hs or A/B.lhs. Other
// imports are left for the library and for pushed modules.
std::vector<ModuleFile> read_program(const std::filesystem::path& main_file, const Lookup& lookup = {});
// Likewise the modules that have those names, and what they need, for a program whose main module is in that
// file. With `unread`, a module's own Error goes there, under its name, and is not thrown.
std::vector<ModuleFile> read_imports(const std::filesystem::path& main_file, std::vector<std::string> names,
                                     const Lookup& lookup,
                                     std::map<std::string, std::string>* unread = nullptr);

}  // namespace lazuli::syntax
