// What each Remote object stands for. A node has one placeholder for an address, however often it is
// mentioned. The object points to its route and holds its record's id. Not thread-safe.
//
// A record ends when its placeholder is resolved or collected, which cancels its request and releases its
// hold. So does being reachable only from recipes: they must not keep work or data alive on other nodes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "graph/names/address.h"
#include "graph/names/folding_records.h"
#include "graph/names/links.h"
#include "graph/names/placeholder.h"
#include "graph/names/slab.h"
#include "heap/weak_list.h"
#include "machine/machine.h"

namespace lazuli::graph {

using machine::RemoteKind;

// A Remote that already has its value, which was fetched before it was needed. Entering it shows that a
// reader has come there, so it is time to fetch more. Its value is always evaluated: one that led to a
// placeholder would hide it from whatever brings its value, and could be taken for that value.
struct Tripwire {
  static bool is(Value value) { return machine::remote_kind(value) == RemoteKind::Tripwire; }
  static Value value(Value tripwire) { return follow(tripwire.pointer(0)); }
  static Value past(Value any) { return is(any) ? value(any) : any; }
  static Value next(Value tripwire) { return follow(tripwire.pointer(1)); }
};

// Machine::inspect, which also sees through a tripwire.
inline Value look(const machine::Machine& machine, Value value) {
  return value.is_evaluated() ? value : Tripwire::past(machine.inspect(value));
}

class Placeholders {
 public:
  Placeholders(machine::Machine& machine, Links& links, Counters& counters)
      : machine_(machine), links_(links), counters_(counters) {}

  // Fills in `remote`.
  Placeholder& make(const Placeholder& record, Value route);
  // Both give null if there is none.
  Placeholder* of(Value value);
  Placeholder* find(Id id) { return records_.find(id); }
  static Id id(const Placeholder& record) { return record.remote.raw(0); }
  [[nodiscard]] std::vector<Id> ids() const { return records_.ids(); }
  [[nodiscard]] size_t size() const { return records_.size(); }
  [[nodiscard]] size_t bytes() const {
    return size() * sizeof(Placeholder) - records_.storage().saved_bytes();
  }
  // For a full node: see Note [Folding]. No pointer to a record outlasts it.
  void fold() { records_.storage().fold(); }

  // Whether a thunk of this code has gone with a spark, and this node has then had no use for it.
  [[nodiscard]] bool has_dropped_loan(uint32_t code) const { return dropped_loans_.contains(code); }
  // Gives null if it has no members.
  std::shared_ptr<Frontier> add_frontier(Frontier frontier);

  // Does nothing to one whose route is fixed.
  void set_route(Placeholder& record, Value route) {
    if (!record.has_fixed_route()) machine_.heap().write(record.remote.pointer(0), route);
  }
  // Releases the hold that it had.
  void set_hold(Placeholder& record, PeerId holder, Address held);
  // For a mention in a packet. One of something thought to be known comes without a hold, so it asks for one.
  void take_hold(Placeholder& record, PeerId sender, bool must_ask);
  void release(PeerId holder, Address address);
  void open_request(Placeholder& record, PeerId peer);
  void close_request(Placeholder& record);
  void cancel_request(Placeholder& record);
  // Ends the record.
  void resolve(Placeholder& record, Value value);

  // `next` is the placeholder where a scan goes on, or an immediate.
  Value make_tripwire(Value value, Value next);
  // After an eviction. Each tripwire whose value has gone becomes a link to that value's placeholder.
  void remove_empty_tripwires();

  // Those that were demanded when they were let go of. A task that only recipes reach may still be blocked on
  // one, and will not say so again, so they must be fetched once a recipe is used.
  std::vector<Id> take_lapsed() { return std::exchange(lapsed_, {}); }

  // The steps of a collection: before recipes are traced, and after.
  void let_go_of_unreached(const heap::Collector& collector);
  void sweep(const heap::Collector& collector);

 private:
  struct Laid {
    Value value;  // A tripwire, or what it has come to lead to.
  };

  void let_go(Placeholder& record);

  machine::Machine& machine_;
  Links& links_;
  Counters& counters_;
  Slab<Placeholder, FoldingRecords> records_;
  std::vector<Id> young_;
  std::vector<Id> unreached_;
  absl::flat_hash_set<uint32_t> dropped_loans_;
  std::vector<Id> lapsed_;
  heap::WeakList<Laid> tripwires_;
};

}  // namespace lazuli::graph
