// What a node remembers of its heap from its last part, so that the next costs little more than what is new.
// A plain value. All of it is hints: without them the next part is the same but for garbage.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "blob/catalogue.h"

namespace lazuli::snapshot {

// A chunk of the old space in which all that was written was data or thunks. See Note [Intact tracts].
struct PlainTract {
  blob::Id image{};  // Of its memory, garbage included.
  blob::Id blob{};   // Of its small objects, as they were written.
  size_t words = 0;
  std::string marks;
  std::vector<uint32_t> targets;  // The other tracts that it points to.
  bool is_open = false;           // It also points elsewhere.
};

struct Recollection {
  // These two take it from a forked writer to its parent.
  [[nodiscard]] std::string save() const;
  static Recollection parse(std::string_view bytes);

  blob::Catalogue catalogue;
  std::vector<uint64_t> tracts;                     // As in Slabs.
  absl::flat_hash_map<uint32_t, PlainTract> plain;  // By number.
  uint64_t major_collections = 0;                   // Before those were found.
  absl::flat_hash_map<uint64_t, blob::Id> lots;     // By their numbers in the cellar.
  size_t settled_bytes = 0;                         // Of the heap, in those tracts.
  size_t most_bytes = 0;                            // Of a part. The one after a larger one is traced afresh.
};

}  // namespace lazuli::snapshot
