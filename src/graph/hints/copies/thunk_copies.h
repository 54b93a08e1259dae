// The thunks that are on several nodes at once: which may be, and those that are. Not thread-safe.
//
// Note [Copies of thunks]
// A cheap thunk that is no step of a stream travels as data, under its own address, and stays where it was
// too. The reader holds the sender's, so that it can ask for that after all: see Note [Overruns]. The hold
// lasts while anything may yet grow from the copy. Its value spreads as an entry: see Note [Findings].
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
