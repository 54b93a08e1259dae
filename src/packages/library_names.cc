#include "packages/library_names.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <vector>

namespace lazuli::packages {
namespace {

// With the starts of their modules' names. The first that fits counts, and all others are of `base`.
constexpr auto kHomes = std::to_array<std::pair<std::string_view, const char*>>({
    {"", "Control.Kernel Control.Parallel.Memo Control.Parallel.Search Control.Parallel.Table"},
    {"abstract-par", "Control.Monad.Par.Class"},
    {"monad-par-extras", "Control.Monad.Par.Combinator"},
    {"monad-par", "Control.Monad.Par"},
    {"array", "Data.Array"},
    {"binary", "Data.Binary"},
    {"bytestring", "Data.ByteString"},
    {"containers",
     "Data.Containers Data.Graph Data.IntMap Data.IntSet Data.Map Data.Sequence Data.Set Data.Tree"},
    {"deepseq", "Control.DeepSeq"},
    {"exceptions", "Control.Monad.Catch"},
    {"hashable", "Data.Hashable"},
    {"MemoTrie", "Data.MemoTrie"},
    {"parallel", "Control.Parallel Control.Seq"},
    {"primitive", "Control.Monad.Primitive"},
    {"random", "System.Random"},
    {"scientific", "Data.Scientific"},
    {"text", "Data.Text"},
    {"unordered-containers", "Data.HashMap Data.HashSet"},
    {"vector", "Data.Vector"},
    {"transformers",
     "Control.Applicative.Backwards Data.Functor.Constant Data.Functor.Reverse Control.Monad.Trans."},
    {"mtl",
     "Control.Monad.Cont Control.Monad.Error Control.Monad.Except Control.Monad.Identity Control.Monad.RWS "
     "Control.Monad.Reader Control.Monad.State Control.Monad.Trans Control.Monad.Writer"},
});

}  // namespace

std::string_view home_package(std::string_view module) {
  for (const auto& [package, starts] : kHomes) {
    const std::vector<std::string> each = absl::StrSplit(starts, ' ');
    if (std::ranges::any_of(each, [&](const std::string& start) { return module.starts_with(start); }))
      return package;
  }
  return "base";
}

bool is_home_package(std::string_view package) {
  return package == "base" ||
         std::ranges::any_of(kHomes, [&](const auto& home) { return home.first == package; });
}

bool was_always_in_library(std::string_view module) {
  static constexpr auto kFirstRelease = std::to_array<std::string_view>({"Control.Applicative",
                                                                         "Control.DeepSeq",
                                                                         "Control.Monad",
                                                                         "Control.Parallel",
                                                                         "Control.Parallel.Strategies",
                                                                         "Data.Array",
                                                                         "Data.Bits",
                                                                         "Data.Char",
                                                                         "Data.Either",
                                                                         "Data.Foldable",
                                                                         "Data.Function",
                                                                         "Data.Functor",
                                                                         "Data.IntMap",
                                                                         "Data.IntMap.Lazy",
                                                                         "Data.IntMap.Strict",
                                                                         "Data.IntSet",
                                                                         "Data.Ix",
                                                                         "Data.List",
                                                                         "Data.Map",
                                                                         "Data.Map.Lazy",
                                                                         "Data.Map.Strict",
                                                                         "Data.Maybe",
                                                                         "Data.Monoid",
                                                                         "Data.Ord",
                                                                         "Data.Ratio",
                                                                         "Data.Set",
                                                                         "Data.Traversable",
                                                                         "Data.Tuple",
                                                                         "Data.Word",
                                                                         "Prelude",
                                                                         "System.Environment",
                                                                         "Text.Read"});
  return std::ranges::count(kFirstRelease, module) > 0;
}

std::string retirement_text(const std::string& module) {
  return "-- Retired: this name now means the library's module.\nmodule " + module + " () where\n";
}

}  // namespace lazuli::packages
