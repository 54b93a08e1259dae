// Reads a user's source files. All throw Error.
#pragma once

#include <filesystem>

#include "store/submission.h"
#include "syntax/imports.h"

namespace lazuli::cli {

// The modules that syntax::read_program finds.
store::Program gather_program(const std::filesystem::path& main_file, const syntax::Lookup& lookup = {});

// Each is given as NAME=FILE.
void add_kernels(store::Program& program, const std::vector<std::string>& kernels);

struct PushedFiles {
  store::Program modules;
  packages::CabalFile cabal;
  bool is_folder = false;
  std::map<std::string, std::string>
      unread;  // The errors of a folder's other modules, by their pushed names.
};

// Of a file or a folder.
PushedFiles gather_push(const std::filesystem::path& path, const std::vector<std::string>& extensions);

}  // namespace lazuli::cli
