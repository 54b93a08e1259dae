// Chooses the pushes that a job or a new push is built with. Thread-safe.
//
// Note [Locks]
// A program has whole pushes, and no two of them have different versions of one name. A package's seal is a
// name, so that means one push of each package. Every pushed module comes from one of those pushes, and so a
// mixture cannot be written down.
//
//     1. Fix the pinned pushes, and those that they were pushed with.
//     2. Follow the imports. Each leads to a fixed push, or else to the newest of its package.
//     3. Refuse two pushes that dispute a name, a module with two meanings, or an unmet bound.
//
// Where an import leads depends on the pins and on the store, and never on another import. So there is
// nothing to search for, and the order of the imports does not matter.
#pragma once

#include <string>
#include <vector>

#include "packages/catalogue.h"

namespace lazuli::packages {

// One of the user's modules.
struct File {
  std::string module;
  std::string file_name;
  std::vector<std::string> imports;
};

// The pushed modules that a program needs, nearest first. Each has a name, a version and a hash.
using Lock = std::vector<Module>;

// Both throw Refusal or Unanswered. An import that is nowhere is left for the compiler to report.
Lock lock_job(Catalogue& catalogue, const std::vector<File>& files, const Versions& pins);
Lock lock_push(Catalogue& catalogue, const std::vector<File>& files, const CabalFile& cabal);

}  // namespace lazuli::packages
