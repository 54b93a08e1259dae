// All that lets a cheap thunk be on several nodes at once: see Note [Cheap thunks]. Each member uses only
// those before it, and says which of its calls are for evaluators.
#pragma once

#include <utility>

#include "graph/hints/copies/branches.h"
#include "graph/hints/copies/costs.h"
#include "graph/hints/copies/findings.h"
#include "graph/hints/copies/lazy_arrays.h"
#include "graph/hints/copies/sampler.h"
#include "graph/hints/copies/thunk_copies.h"
#include "graph/hints/copies/tree_recipes.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

struct Copying final : public Component {
  explicit Copying(Tables& given) : tables(given) {
    if (tables.options.has_peers && tables.options.self == tables.options.root) sampler.await_sparks();
  }

  void note_spark(Header thunk) {
    CodeTable::Code& sparked = tables.code.of(thunk);
    if (!std::exchange(sparked.is_sparked, true)) costs.note_spark(sparked.number);
  }

  // Whether an evaluated object travels as thunks, and only to whoever asks for it. The rows of a table do
  // not wait for that.
  bool is_regrown(Value object, PeerId reader) {
    constexpr size_t kLongestRow = 16 << 10;
    if (arrays.is_ready(object) && object.header().low() <= kLongestRow) return trees.has_recipe(object);
    return trees.has_recipe(object) || arrays.is_lazy(object, reader);
  }

  // For a tree that has its address already. A reader holds its home's.
  void restore_tree(const TreeRecipes::Sent& tree) {
    trees.restore(tree);
    if (tree.address.origin != kSelf)
      thunks.keep({tree.value, tree.address, tree.address.origin}, /*is_new=*/true);
  }

  // A snapshot has its own section for trees.
  void on_peer_lost(PeerId peer) override {
    findings.exchange().on_peer_lost(tables.links.peer(peer));
    trees.on_peer_lost(peer);
  }
  void shed() override {
    findings.shed();
    trees.shed();
  }
  void save(Exports& /*exports*/) override {}

  Tables& tables;
  Costs costs{tables.options.code.size()};
  TreeRecipes trees{tables, costs};
  Branches branches{tables, trees};
  Sampler sampler{tables.machine, tables.code, costs, trees};
  Findings findings{tables, costs, trees};
  ThunkCopies thunks{tables, costs, sampler, findings};
  LazyArrays arrays{tables, costs, sampler, findings, thunks};
};

}  // namespace lazuli::graph
