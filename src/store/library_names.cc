#include "store/library_names.h"

#include <algorithm>
#include <array>

namespace lazuli::store {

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

Source retirement_of(const std::string& module) {
  Source source;
  source.set_module(module);
  source.set_file_name("<retired>");
  source.set_text("-- Retired: this name now means the library's module.\nmodule " + module + " () where\n");
  return source;
}

}  // namespace lazuli::store
