#include "syntax/unsupported.h"

#include <array>

namespace lazuli::syntax {

namespace {

struct Feature {
  std::string_view description;
  std::string_view modules;  // Each stands between spaces, and covers the modules below it too.
  std::string_view names;
};

constexpr auto kFeatures = std::to_array<Feature>({
    {"unsafePerformIO and other unsafe operations", " System.IO.Unsafe Unsafe.Coerce ",
     " unsafePerformIO unsafeInterleaveIO unsafeCoerce "},
    {"mutable state outside runST", " Data.IORef Data.Array.IO Data.Array.Storable ",
     " IORef newIORef IOArray IOUArray stToIO RealWorld "},
    {"lazy ST", " Control.Monad.ST.Lazy Data.STRef.Lazy Control.Monad.ST.Unsafe ",
     " unsafeInterleaveST fixST "},
    {"catching exceptions", " System.IO.Error ",
     " catch catches handle try bracket finally onException SomeException "},
    {"threads", " Control.Concurrent Control.Monad.STM ", " forkIO MVar newMVar "},
    {"clocks", " Data.Time System.CPUTime System.Timeout GHC.Clock ", " getCPUTime getCurrentTime "},
    {"random devices", " System.Random ", " randomIO randomRIO "},
    {"files other than attached ones", " System.Directory System.Process ",
     " writeFile appendFile openFile withFile "},
    {"the foreign function interface (FFI)", " Foreign ", ""},
    {"Template Haskell", " Language.Haskell.TH ", ""},
    {"generic deriving", " Data.Data Data.Typeable ", " Generic1 Typeable "},
});

bool lists(std::string_view list, std::string_view word) {
  return list.find(fmt::format(" {} ", word)) != std::string_view::npos;
}

}  // namespace

void refuse_if_unsupported_module(std::string_view module, Position position) {
  for (size_t end = module.size(); end != std::string_view::npos && end > 0;
       end = module.rfind('.', end - 1)) {
    for (const Feature& feature : kFeatures) {
      if (!lists(feature.modules, module.substr(0, end))) continue;
      unsupported(position, fmt::format("{} (module {})", feature.description, module));
    }
  }
}

void refuse_if_unsupported_name(std::string_view name, Position position) {
  for (const Feature& feature : kFeatures) {
    if (lists(feature.names, name))
      unsupported(position, fmt::format("{} (`{}`)", feature.description, name));
  }
}

}  // namespace lazuli::syntax
