// Writes what a thunk computes as a string of bytes, which is the same on every node. For one evaluator.
//
// A key is the thunk's code and its variables, spelt out. What they have in common with the rest of their
// tree is too large for that, or cyclic. It goes by a name: the tree's address, and a path from the variables
// of the tree's recipe (see Note [Paths]). Equal keys mean equal values. Equal values may have different
// keys, or none.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "graph/code_table.h"
#include "graph/thunks/tree_recipes.h"

namespace lazuli::graph {

class ThunkKeys {
 public:
  // The names last until a collection.
  void name(std::span<const TreeRecipes::Sent> trees, const CodeTable& code);
  // It lasts until the next call. The caller has claimed the thunk, which had `header`.
  std::optional<std::string_view> key_of(Value thunk, Header header, const CodeTable& code);

 private:
  bool write_fields(const uint64_t* words, Header header, const CodeTable& code);
  bool write(Value value, const CodeTable& code);

  absl::flat_hash_map<uint64_t, std::string> names_;
  ByteWriter out_;
};

}  // namespace lazuli::graph
