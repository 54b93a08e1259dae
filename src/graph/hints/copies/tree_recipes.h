// Sends a lazy tree as the thunk that it grew from. Evaluators call offer(); the rest is the
// loop's.
//
// Note [Tree recipes]
// By the time that another node asks for a memo trie or a game tree, its home has grown some of it, and grows
// it faster than it can be packed. So the root keeps a recipe, a copy of the thunk, for what the first sparks
// evaluate. If that turns out to be a cheap tree, the recipe travels in its place, as a copy under the tree's
// address, and each reader grows its own. A reader keeps the recipe too, for its own borrowers.
//
// The recipe stands wherever the value did, even in what its own variables reach. That is sound only if the
// thunk made its value itself, and did not find it there.
//
// A reader's sparks may all have passed the top of the tree, while more are to come. So it keeps the tree for
// as long as the home's own tasks can reach it, when one machine would keep it too. Until a major collection
// has shown that, a tree that is sent twice is taken to be needed.
//
//   offered --seen to be a tree--> named --judged cheap, and met by a packet--> sent, and kept while it lives
//      '-----------------------------'--dear, or too old--> dropped, since the tree may have been much work
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "graph/hints/copies/costs.h"
#include "graph/names/directory.h"
#include "graph/names/routes.h"

namespace lazuli::graph {

struct Tables;

class TreeRecipes : private heap::Roots {
 public:
  struct Sent {
    Address address;
    Value value;
    Value recipe;
  };

  TreeRecipes(Tables& tables, Costs& costs);
  ~TreeRecipes() override;

  // `recipe` is a copy of a cheap thunk that has made `value`. Nothing may enter it.
  void offer(Value recipe, Value value);

  // For one that had been sent or received before a snapshot. It is not judged again. Without an address, it
  // is a new tree of this node's.
  void restore(const Sent& tree);
  // At the root, for a node that has restored that tree too.
  void restore_reader(Address address, PeerId reader);

  // Gives addresses to the trees that may travel as recipes. Call it before packing.
  void name();
  [[nodiscard]] bool is_empty() const { return addresses_.empty(); }
  [[nodiscard]] bool has(Address address) const { return addresses_.contains(address); }
  [[nodiscard]] bool has_recipe(Value object) const;
  // Whether it has yet to be found cheap. It should go only to whoever asks for it, a little later.
  [[nodiscard]] bool is_unjudged(Address address) const;
  // The trees that other nodes grow too.
  std::vector<Sent> sent();
  // Of the same trees, after name().
  [[nodiscard]] std::vector<Entry> entries() const;
  // Gives the recipe to pack. The reader then holds the entry.
  Value send(Entry entry, PeerId reader);

  // For a thunk that came as a recipe, once its variables have been read.
  void receive(Value thunk, Address address, PeerId sender);

  // Throws Error on malformed input.
  void on_item(ByteReader& in, PeerId from);
  // Tells readers what to keep.
  void step();
  void on_peer_lost(PeerId peer);
  void shed();

 private:
  struct Tree {
    Value value;   // Weak. At a reader it begins as a thunk.
    Value recipe;  // Kept while the value is.
    CodeNumber code = 0;
    Address address;
    PeerId sender = kNoPeer;  // None at its home.
    Time expires_at{};        // Set when the loop first sees it, and kNever once it has been sent.
    bool is_judged = false;
    bool is_needed = false;       // By its home's own tasks, as far as is known.
    bool is_traced_once = false;  // By a major collection, which knows for sure.
    bool has_news = false;        // For its readers.
    Growth pinned;
    bool is_traced = false;  // In this collection.
  };

  // Returns whether to keep it.
  bool try_name(Tree& tree);
  template <typename Test>
  void drop_if(const Test& test);
  void drop_expired();

  void trace(heap::Collector& collector) override;
  bool trace_dependents(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  Costs& costs_;
  std::mutex mutex_;  // Between evaluators.
  std::vector<Tree> trees_;
  absl::flat_hash_set<Address> addresses_;
  bool has_news_ = false;
  bool is_first_pass_ = false;  // Only the machine's roots have been traced.
};

}  // namespace lazuli::graph
