// The C preprocessor, as GHC runs it: GCC's, in its traditional mode. Thread-safe.
//
// - Directives: all of C's. In a literate file they stand without a bird track. Warnings are not shown.
// - Macros: `__GLASGOW_HASKELL__` is 900, and `__LAZULI__`, `linux_HOST_OS` and `x86_64_HOST_ARCH` are 1.
//   `VERSION_` and `MIN_VERSION_` macros give Debian 12's versions of `GLASGOW_HASKELL`, `base`,
//   `abstract_par`, `array`, `binary`, `bytestring`, `containers`, `deepseq`, `exceptions`, `ghc_prim`,
//   `hashable`, `monad_par`, `monad_par_extras`, `mtl`, `parallel`, `random`, `scientific`, `text`,
//   `transformers`, `unordered_containers` and `vector`.
// - `#include`: it looks beside the file, then in the main module's folder and those of `-i`, and takes
//   nothing outside those, even through a link. Of GHC's headers there is only `MachDeps.h`, with
//   `WORD_SIZE_IN_BITS`, `HAVE_LONG_LONG` and the `SIZEOF_` and `ALIGNMENT_` macros.
// - As under GHC: `/* */` is a comment, and `a//b` joins two names. A quote or a prime hides macros up to its
//   match, or to the end of the line. A backslash at the end of a line joins it to the next.
// - Unlike GHC: a program's text depends neither on the clock nor on where its folder is. So `__DATE__`,
//   `__TIME__` and `__TIMESTAMP__` are refused, and `__FILE__` and `__BASE_FILE__` have no folder. A gap in a
//   string, and a `--` comment whose backslash would swallow code, are refused where GHC would garble them.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "syntax/source.h"

namespace lazuli::syntax {

struct Preprocessing {
  std::vector<std::string> macros;              // Each begins with -D or -U.
  std::map<std::string, std::string> packages;  // With their versions. To ask for an empty one is an error.
  std::vector<std::filesystem::path> searched;  // By #include, which with quotes looks beside the file first.
  std::vector<std::filesystem::path> allowed;   // It takes only what is inside one of these.
};

// Each line of the result has the number that it had. The result depends neither on the time nor on where the
// folders are. Throws Error.
std::string preprocess(const SourceFile& file, const Preprocessing& settings);

}  // namespace lazuli::syntax
