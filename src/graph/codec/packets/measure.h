// Finds whether something is small before any of it is packed. It reads no more than the limit's worth. Not
// thread-safe.
#pragma once

#include <cstddef>
#include <span>

#include "graph/codec/regions/origins.h"
#include "graph/codec/walk.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Measure {
 public:
  enum class Scope : uint8_t { All, Private };

  Measure(Tables& tables, Origins& origins) : tables_(tables), origins_(origins) {}

  // Counts what the roots reach that `reader` lacks, through data and through the free variables of thunks
  // that could be lent with them. Sharing among the objects only makes it answer no too soon. The heads of
  // results do not count among the objects, since a reader buys best what a packet has mentioned.
  bool fits(std::span<const Value> roots, PeerId reader, Scope scope, size_t limit_bytes,
            size_t most_objects = SIZE_MAX);

 private:
  Tables& tables_;
  Origins& origins_;
  const Directory& directory_ = tables_.directory;
  Walk walk_;
};

}  // namespace lazuli::graph
