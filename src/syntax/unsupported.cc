#include "syntax/unsupported.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <array>

#include "syntax/module.h"

namespace lazuli::syntax {

namespace {

struct Feature {
  std::string_view description;
  std::string_view modules;  // Each stands between spaces, and covers the modules below it too.
  std::string_view names;
  std::string_view instead;
};

constexpr auto kFeatures = std::to_array<Feature>({
    {"unsafePerformIO and other unsafe operations", " Unsafe.Coerce ",
     " unsafePerformIO unsafeDupablePerformIO unsafeInterleaveIO unsafeCoerce ",
     "use `runST`, `coerce` or `Debug.Trace`"},
    {"lazy ST", " Control.Monad.ST.Lazy Data.STRef.Lazy Control.Monad.ST.Unsafe ",
     " unsafeInterleaveST fixST ", "use `Control.Monad.ST`, or the lazy `State`"},
    {"catching exceptions", " System.IO.Error ",
     " catch catches handle try bracket finally onException fromException ", "use `Either` or `ExceptT`"},
    {"threads", " Control.Concurrent Control.Monad.STM ", " forkIO MVar newMVar ",
     "use `Control.Parallel.Strategies`"},
    {"clocks", " Data.Time System.CPUTime System.Timeout GHC.Clock ", " getCPUTime getCurrentTime ",
     "count steps instead"},
    {"random generators other than System.Random's pure ones", " System.Random Control.Monad.Random ",
     " StatefulGen uniformM uniformRM genByteString ",
     "use `mkStdGen`, and `state (uniformR range)` in a monad"},
    {"vectors other than boxed and unboxed ones",
     " Data.Vector.Storable Data.Vector.Primitive Data.Primitive ", "", "use `Data.Vector.Unboxed`"},
    {"the streams inside the package vector", " Data.Vector.Fusion Data.Vector.Generic.New ", " unstream ",
     "use `toList` and `fromList`, which fuse"},
    {"a vector that reads itself while it is made, unless it is boxed", "", " constructN constructrN ",
     "use `create`, or the function of `Data.Vector`"},
    {"rarer functions on vectors", "",
     " izipWith4 izipWith5 izipWith6 iscanr iscanr' imapMaybeM fold1M_ fold1M'_ ifoldrM ifoldrM' unsafeHeadM"
     " unsafeLastM unsafeUpdate_ unsafeAccumulate_ growFront concatNE ",
     "use `generate`, `indexed` or the plain function"},
    {"the rest of lazy Text", " Data.Text.Lazy ", "", "use `Data.Text`"},
    {"encodings other than valid UTF-8 and Latin-1", " Data.Text.Encoding.Error ",
     " decodeUtf8' decodeUtf8With decodeUtf16LE decodeUtf16BE encodeUtf16LE encodeUtf16BE ",
     "use `decodeUtf8` or `decodeLatin1`"},
    {"the insides of Text and HashMap",
     " Data.Text.Array Data.Text.Foreign Data.Text.Internal Data.Text.Unsafe Data.HashMap.Internal"
     " Data.HashSet.Internal ",
     "", "use the public module"},
    {"folders, processes, and files that are both read and written", " System.Directory System.Process ",
     " ReadWriteMode ", "use `readFile` with `--file`, and `writeFile`"},
    {"the foreign function interface (FFI)", " Foreign Data.Array.Storable ", "",
     "use `Data.Bits`, `Data.Word` and unboxed arrays"},
    {"numbers and strings as types", " GHC.TypeLits GHC.TypeNats ", " KnownNat natVal ",
     "promote a type such as `data Nat = Z | S Nat`"},
    {"Template Haskell", " Language.Haskell.TH ", "", "generate the source beforehand"},
    {"generic programming", " Data.Dynamic Data.Generics Type.Reflection ",
     " Rep typeOf typeRep gmapT gmapQ gmapM ", "write the instances"},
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
      unsupported(position, fmt::format("{} (module {}); {}", feature.description, module, feature.instead));
    }
  }
}

void refuse_if_unsupported_name(std::string_view name, Position position) {
  if (name.ends_with('#') && absl::ascii_isalpha(name[0]))
    unsupported(
        position,
        fmt::format("GHC's primitive operations (`{}`); use the ordinary types, which are as quick", name));
  for (const Feature& feature : kFeatures) {
    if (lists(feature.names, name))
      unsupported(position, fmt::format("{} (`{}`); {}", feature.description, name, feature.instead));
  }
}

void refuse_left_out(const Entity& entity, Position position) {
  if (entity.primitive) unsupported(position, entity.primitive.text().substr(kLeftOutPrimitive.size()));
  refuse_if_unsupported_name(entity.name.text(), position);
  unsupported(position, fmt::format("generic programming (`{}`); write the instances", entity.name));
}

void refuse_left_out_exports(const Module& module) {
  std::vector<Entity*> reached = module.exports.entities();
  absl::flat_hash_set<const Binding*> seen;
  for (size_t next = 0; next < reached.size(); ++next) {
    const Binding* binding = reached[next]->binding;
    if (reached[next]->module != &module || binding == nullptr || !seen.insert(binding).second) continue;
    if (const Expr* use = binding->left_out) refuse_left_out(*use->entity, use->position);
    reached.insert(reached.end(), binding->uses.begin(), binding->uses.end());
  }
}

}  // namespace lazuli::syntax
