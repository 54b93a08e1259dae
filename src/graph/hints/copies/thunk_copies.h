// The thunks that are on several nodes at once: which may be, and those that are. Not thread-safe.
//
// Note [Copies of thunks]
// A cheap thunk that is no step of a stream travels as data, under its own address, and stays where it was
// too. The reader holds the sender's, so that it can ask for that after all: see Note [Overruns]. The hold
// lasts while anything may yet grow from the copy. Its value spreads as an entry: see Note [Findings].
//
// Note [Limits of copies]
// - Tasks that enter the same entries within a round trip of each other both evaluate them. A wavefront, or a
//   dense recursion that is entered from the top, gains little, and can lose.
// - Each node grows the paths of a trie that it walks, and files every entry. So a trie of values that take a
//   few microseconds gains far less than the number of nodes.
// - A value with a thunk left in it is not pushed, and each node that needs it evaluates it.
// - A trie whose values are over the limit costs a round trip for each level of each new path.
// - An overrun has no home to ask if the structure between it and its copy is over 1/32 of the memory limit
//   and was evicted, or died long before the thunk was entered. Each node that needs it then evaluates it. So
//   it does if the thunk ends before its path is found. Searches have about a tenth of a node's time, and one
//   can at once cover 4 million objects, or one for each 256 bytes of free memory. So that takes a larger
//   tree, or many such thunks in quick succession.
// - So does a node on which a thunk without a path is needed by one that cannot be set aside. In a chain of
//   thunks that only forward to each other, only the first and the last can, and neither in the middle of a
//   deep stack.
// - Nor has one whose code seemed cheap, and which left its tree in a gift from over 8,000 objects below the
//   copy.
// - An overrun that is part of a cycle of waits goes on where it was set aside. So a program that ends in
//   `<<loop>>` may finish a thunk twice on its way there.
// - A tree that was begun before the sparks, or on another node than the root, has no recipe. What has grown
//   of it moves as data. So do subtrees that a shared list has picked out of a tree, and the job can then be
//   several times slower than on one node.
// - Each thunk in a `Map` travels with an address and a hold, at about 2 µs for each reader.
// - Lazy results that were written back before any reader asked for their like cost a round trip each.
// - A lazy list that has left the root cannot come back. If `main` reads furthest, two nodes hold and collect
//   all of it, and the job can be slower than on one node.
// - A lazy table whose cells often take over 6 ms waits a round trip for each of those. In a job of over 64
//   nodes, the nodes that pass the table on evaluate those cells for their readers.
// - A table that is filled in rounds of under about 20 ms each, as `probing` is, can be slower than on one
//   node.
// - A lazy array goes in one packet, and to every reader whole. A short job over a large table of tiny cells
//   is slower than on one node.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "graph/hints/copies/costs.h"
#include "graph/hints/copies/findings.h"
#include "graph/hints/copies/sampler.h"
#include "graph/names/code_table.h"
#include "graph/names/directory.h"
#include "graph/names/links.h"
#include "graph/names/placeholders.h"

namespace lazuli::graph {

struct Tables;

class ThunkCopies {
 public:
  struct Copy {
    Value value;  // Weak.
    Address address;
    PeerId holder = kNoPeer;  // The sender.
  };

  static constexpr size_t kClosedObjects = 64;

  ThunkCopies(Tables& tables, Costs& costs, Sampler& sampler, Findings& findings)
      : tables_(tables), costs_(costs), sampler_(sampler), findings_(findings) {}

  // Whether the reader should get a copy of the object. `header` is what it has, or had just now.
  bool suits(Value object, Header header, PeerId reader);

  // Whether the reader has all that they reach, but for a few objects that must go along. If so, it adds
  // their bits to `along`.
  bool is_closed(std::span<const Value> variables, PeerId reader,
                 absl::flat_hash_set<uint64_t>* along = nullptr);
  // Gives a thunk to pack, which no evaluator can enter; or nothing if one has entered this.
  std::optional<Value> send(Entry entry, Value thunk, Header header, PeerId reader);
  // `is_new` unless this node had something under the address already.
  void on_received(Entry entry, const Copy& copy, bool is_new);
  // Also for copies that have no address of their own: holds what they are part of.
  void keep(const Copy& copy, bool is_new);

  // Whether it is a copy that this node was sent.
  [[nodiscard]] bool has(Value blackhole) const;
  // Forgets one of those, and leaves its hold to the caller.
  std::optional<Copy> take(Value blackhole);
  // Calls `visit` with each that this node was sent.
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for (const std::vector<Copy>* list : {&young_, &old_}) {
      for (const Copy& copy : *list) {
        if (copy.holder != kNoPeer) visit(copy);
      }
    }
  }
  [[nodiscard]] size_t size() const { return young_.size() + old_.size(); }

  // A step of a collection, before recipes are traced.
  void sweep(const heap::Collector& collector);

 private:
  void share(Value thunk, Header header, Address address);
  void release(const Copy& copy);

  Tables& tables_;
  Costs& costs_;
  Sampler& sampler_;
  Findings& findings_;
  // One that has been taken stays until it is swept, without a value or a holder.
  std::vector<Copy> young_;
  std::vector<Copy> old_;
};

}  // namespace lazuli::graph
