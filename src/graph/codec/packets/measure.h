// Finds whether something is small before any of it is packed. It reads no more than the limit's worth. Not
// thread-safe.
#pragma once

#include <cstddef>
#include <span>

#include "graph/codec/walk.h"
#include "graph/tables.h"

namespace lazuli::graph {

class Measure {
 public:
  enum class Scope : uint8_t { All, Private };

  explicit Measure(Tables& tables) : tables_(tables) {}

  // Counts what the roots reach that `reader` lacks, through data and through the free variables of thunks
  // that could be lent with them. Sharing among the objects only makes it answer no too soon.
  bool fits(std::span<const Value> roots, PeerId reader, Scope scope, size_t limit_bytes);

 private:
  Tables& tables_;
  const Directory& directory_ = tables_.directory;
  Walk walk_;
};

}  // namespace lazuli::graph
