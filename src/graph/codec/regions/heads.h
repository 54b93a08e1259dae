// Decides which parts of a value become regions, before a packet is made of it. Not thread-safe.
//
// Note [Heads]
// Whoever gets a result usually looks at its top: it takes a pair apart, or asks a map for its size. That
// must not seal what lies below, which may be for another node or for none. So the records at the top stay a
// head that packets copy, and each large part below them is declared a region of its own. That costs only a
// name. The spine of a short list of large elements belongs to a result's head too.
#pragma once

#include <absl/container/node_hash_map.h>
#include <cstdint>

#include <vector>

#include "graph/codec/regions/regions.h"
#include "graph/codec/size_estimate.h"
#include "graph/hints/copies/tree_recipes.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Heads {
 public:
  enum class Use : uint8_t { Result, Fetched, Input };
  enum class Verdict : uint8_t { Small, Lazy, Large };

  Heads(Tables& tables, Regions& regions, TreeRecipes& trees)
      : tables_(tables), regions_(regions), trees_(trees) {}

  // Parts that would take about `least_bytes` in a packet, or more, become regions. For Use::Input the value
  // is a thunk, and for Use::Result `code` is the number of the spark's. Returns whether the value is as
  // large as that, and has no thunks.
  Verdict cut(Value value, size_t least_bytes, Use use, uint32_t code = 0);

 private:
  struct Place {
    uint32_t family = 0;
    int depth = 0;
    Header above;
    uint32_t column = kNoColumn;
  };

  // What the last close look at a part of a family has shown. A look misses the cache at every step, in a
  // pause, so most parts of a family that has always been large get only a glance.
  struct Looks {
    uint32_t large = 0;  // In a row.
    bool is_whole = false;
    bool is_directory = false;

    [[nodiscard]] bool is_familiar() const {
      constexpr uint32_t kLooksPerClose = 8;
      return large > kLooksPerClose && large % kLooksPerClose != 0;
    }
  };

  void cut_variables(Value closure, size_t least_words, int depth);
  Verdict cut(Value value, Place place, size_t least_words);
  [[nodiscard]] bool is_short_list_of_parts(Value value, size_t least_words);
  Verdict cut_list(Value list, Place place, size_t least_words);
  // It looks at about `least_words` at most.
  Verdict probe(Value value, size_t least_words, bool is_familiar = false);

  Tables& tables_;
  Regions& regions_;
  TreeRecipes& trees_;
  SizeEstimate estimate_;
  absl::node_hash_map<uint32_t, Looks> looks_;  // By family.
  Use use_ = Use::Result;
  std::vector<Value> pending_;
};

}  // namespace lazuli::graph
