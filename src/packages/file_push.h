// Makes a whole push of one file: the newest push of its package, with that module replaced or added.
// Thread-safe.
//
// The file's package is that of the nearest Cabal file above it, if that lists it. It then has that package's
// extensions, macros and `build-depends`. Otherwise it is the package that has a module of its name. If there
// is none, the file is a package by itself.
//
// Push the folder instead if another has taken the name from the plain folder in which the file lies, if the
// file is a hidden module, if a hidden module that it needs has changed, if another of the package's modules
// has since been pushed elsewhere, or if the Cabal file now has another `version`, or exposes, hides or drops
// a module that was pushed.
#pragma once

#include "packages/lock.h"

namespace lazuli::packages {

struct FilePush {
  std::vector<Module> modules;  // In the order of the push that it follows. The file's has only its name.
  CabalFile cabal;
  bool is_lone_file = false;
  // The versions that must still be the newest when it lands, or it would undo another push.
  std::vector<Module> follows;
};

// `cabal` has only the file's folder unless a Cabal file lists the file. `hidden` are the names and hashes of
// the hidden modules that it needs. Throws Refusal or Unanswered.
FilePush complete_push(Catalogue& catalogue, const File& file, const CabalFile& cabal,
                       const std::vector<Module>& hidden);

}  // namespace lazuli::packages
