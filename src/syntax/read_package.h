// The modules that `push` publishes. Thread-safe. Both functions throw as read_module does.
//
// Note [Packages]
// `lazuli push DIR` without a Cabal file takes each module `A.B` that is in `A/B.hs` or `A/B.lhs`, also
// through links, but not `Main`. It is refused if a Cabal file above the folder gives one of those files
// options that it would lose. Push that package instead, or a copy of the folder outside it.
//
// With a Cabal file, it takes the library that Cabal 3.4 would build with GHC 9.0.2 on Linux, or refuses and
// names the line. An import means the one package in `build-depends` that exposes or re-exports the module.
// If none does, it may mean a module that had no Cabal file. A name in `build-depends` means the user's own
// package, if there is one.
//
// - Obeyed: `exposed-modules`, `other-modules`, `hs-source-dirs`, `include-dirs`, `default-extensions`,
//   `cpp-options`, `ghc-options`, `common` sections and conditions.
// - The library's modules: an import of one is refused if `build-depends` lacks its package, and names one
//   that has not been pushed, which could have a module of that name.
// - Macros: `VERSION_` and `MIN_VERSION_` macros exist for the package and its `build-depends`. A pushed
//   package's version can change under its importers, so to use its macros is an error.
// - Versions in `cabal.project`: its `constraints` on versions bind no one who depends on the package, and
//   are ignored. Put a bound in `build-depends`.
// - `Paths_PACKAGE`: it has only `version`.
//
// These are refused:
//
// - A `build-type` other than `Simple`, and modules that a tool makes, such as `.hsc` and `.y` files.
// - `mixins`, `signatures`, inner libraries, and `reexported-modules` that are renamed or name a package
//   outside `build-depends`.
// - Flags, macros and extensions that the nearest `cabal.project` sets, and its `allow-newer` or
//   `allow-older` if bounds have turned a flag.
// - A `package.yaml` with no Cabal file.
// - What Cabal would ignore or misread, such as an `import` that is not first in its section.
//
// A flag has its default. The exception is one that is not `manual`, and whose other value is needed to meet
// a bound on a package that the library follows. The bound may be that of any buildable library or
// executable.
//
// If Cabal could go either way, the push is refused until the flag is `manual`. That happens when either of
// two flags would do, or when the bound is a test's, a benchmark's or on another package.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "syntax/cabal.h"

namespace lazuli::syntax {

struct Package {
  std::vector<ModuleFile> modules;
  CabalLibrary library;                       // Empty if they are of none.
  std::vector<std::string> left_out;          // Its other modules, under their pushed names.
  std::map<std::string, std::string> unread;  // Those of a folder that could not be read, with their errors.
};

// The library of the folder's Cabal file, or else every module under the folder but Main.
Package read_package(const std::filesystem::path& folder, const std::vector<std::string>& extensions);
// One module. If the nearest Cabal file at or above it has it in its library, it is read as a part of that,
// and the hidden modules that it needs follow it.
Package read_alone(const std::filesystem::path& file, const std::vector<std::string>& extensions);

}  // namespace lazuli::syntax
