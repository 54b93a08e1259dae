// The thunks that are on several nodes at once: which may be, and those that are. Not thread-safe.
//
// Note [Copies of thunks]
// A cheap thunk that is no step of a stream travels as data, under its own address, and stays where it was
// too. The reader holds the sender's, so that it can ask for that after all: see Note [Overruns]. Holds form
// a tree, and a small value spreads along it from whichever node finds it first.
//
//   open --evaluated or told, to a small value--> passed on, and the hold is released
//     |  '--evaluated to anything else--> grown --collected--> the hold is released
//     '--overruns--> its placeholder takes over the hold
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "graph/code_table.h"
#include "graph/links.h"
#include "graph/tables/directory.h"
#include "graph/tables/placeholders.h"
#include "graph/thunks/costs.h"

namespace lazuli::graph {

struct Tables;

class ThunkCopies {
 public:
  struct Copy {
    Value value;  // Weak.
    Address address;
    PeerId holder = kNoPeer;  // The sender. None at the thunk's home.
    CodeNumber code = 0;
    bool is_open = true;  // Its value may yet be passed on.
  };

  static constexpr size_t kClosedObjects = 64;

  explicit ThunkCopies(Tables& tables) : tables_(tables) {}

  // Whether the reader should get a copy of the object. `header` is what it has, or had just now.
  bool suits(Value object, Header header, PeerId reader);

  // Whether the reader has all that they reach, but for a few objects that would go along.
  bool is_closed(std::span<const Value> variables, PeerId reader);
  // Gives a thunk to pack, which no evaluator can enter; or nothing if one has entered this.
  std::optional<Value> send(Entry entry, Value thunk, Header header, PeerId reader);
  // `is_new` unless this node had something under the address already.
  void on_received(Entry entry, Value thunk, bool is_new, PeerId sender);
  // For copies that have no address of their own: holds what they are part of.
  void keep_grown(const Copy& copy, bool is_new);
  // Gives an object the value that another node has found for it, unless it is being evaluated.
  void give(Value object, Value value);
  // Throws Error on malformed input.
  void on_value(ByteReader& in, PeerId from);
  // Passes on the values that have been found, those of lazy arrays too. Returns when to call it again.
  Time step(Time now);
  // Adds those of old thunks to the messages that wait, so that they go ahead of a loan or a write-back.
  void look_for_values();
  // Starts an item that leaves with the next values.
  ByteWriter& start_news(PeerId to, Item item);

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
  void add(Copy copy);
  void look_at(Copy& copy);
  void tell(PeerId to, Address address, std::string_view value);
  void tell_readers(Entry entry, std::string_view value, PeerId except);
  void release(const Copy& copy);

  Tables& tables_;
  // One that is done with stays until it is swept, without a value or a holder.
  std::vector<Copy> young_;
  std::vector<Copy> old_;
  size_t expected_ = 0;  // Updates knows of the open ones among so many of old_.
  std::vector<PeerId> told_;
  ByteWriter scratch_;
  Time look_at_{};
  std::optional<uint64_t> runs_at_look_;  // None if something else may have made values.
};

}  // namespace lazuli::graph
