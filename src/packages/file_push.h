// Makes a whole push of one file: the newest push of its package, with that module replaced or added.
// Thread-safe.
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

// `cabal` is empty unless a Cabal file lists the file. Throws Refusal or Unanswered.
FilePush complete_push(Catalogue& catalogue, const File& file, const CabalFile& cabal);

}  // namespace lazuli::packages
