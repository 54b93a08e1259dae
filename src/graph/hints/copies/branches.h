// Names a part of a tree by its path, so that a spark which takes it finds its borrower's own. Not
// thread-safe.
//
// Note [Branches]
// Every reader of a recipe grows the same tree, so the tree's address and a path of fields name a *branch* on
// all of them. Only the top of a tree is searched, since the branches below that are small.
//
// A branch may have been there before the tree, and growing the path may need it. So only a variable of a
// lent thunk is sent by its path: the sender has grown the path without that thunk, and so can the borrower.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "graph/hints/copies/tree_recipes.h"
#include "graph/names/code_table.h"
#include "graph/names/directory.h"

namespace lazuli::graph {

struct Tables;

class Branches {
 public:
  struct Name {
    Entry tree = kNoEntry;
    Path path;
  };

  Branches(Tables& tables, TreeRecipes& trees) : tables_(tables), trees_(trees) {}

  [[nodiscard]] bool are_possible() const;
  // Forgets the last search, since objects may have moved.
  void start_packet();
  // For a variable of a thunk of this code, which is being lent.
  std::optional<Name> find(Value variable, CodeTable::Code& code);
  // A placeholder that grows the path when it is entered.
  Value stand_in(const Name& name);
  // Puts the branch in its place, if that is grown. Not while a packet is being read: the path may lead
  // through an object whose fields are still to come.
  void take(const Name& name, Value stand_in);

 private:
  struct Visit {
    Value object;
    uint32_t parent = 0;  // Itself, for a tree.
    uint32_t field = 0;   // For a tree, its entry.
  };

  void search();

  Tables& tables_;
  TreeRecipes& trees_;
  bool has_placeholders_ = false;
  std::optional<bool> is_searched_;  // Decided for each packet.
  std::vector<Visit> visits_;
  absl::flat_hash_map<uint64_t, uint32_t> numbers_;
};

}  // namespace lazuli::graph
