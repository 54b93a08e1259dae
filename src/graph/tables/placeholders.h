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

#include "graph/address.h"
#include "graph/links.h"
#include "graph/packets/packet.h"
#include "graph/tables/slab.h"
#include "heap/weak_list.h"
#include "machine/machine.h"

namespace lazuli::graph {

struct Purse;

// The placeholders that one packet left, and how they have been read. See Note [Read-ahead].
struct Frontier {
  std::vector<Id> members;  // In the packet's order.
  Id spine = 0;             // The one that last pointers lead to, unless it is the first.
  size_t bytes = 0;         // What a reader has used to come here. 0 for a loan or a write-back.
  // How far into the packet each member comes. Empty if no packet left them.
  std::vector<uint32_t> offsets;
  Order order = Order::BreadthFirst;
  bool is_input = false;               // Of a loan, or of a constant.
  bool is_common = false;              // An input, or reached from one.
  std::optional<uint32_t> spark_code;  // Of a write-back.

  size_t cursor = 0;  // After the last one entered.
  size_t misses = 0;
  size_t scan_length = 0;
  size_t extras = 0;  // That have arrived.
  Id request = 0;     // The last fetch that listed extras.
};

// What a placeholder's fetch asks for.
struct Wish {
  size_t budget_bytes = 0;
  size_t extras = 0;
  Order order = Order::DepthFirst;
  bool goes_on = false;
  size_t read_bytes = 0;
};

struct Placeholder {
  enum class Role : uint8_t {
    Value,     // For something on another node.
    Loan,      // For a thunk that went to `source` inside a packet.
    Spark,     // Likewise, and the borrower writes it back unasked.
    Constant,  // The address's slot is the number of its code.
    Overrun,   // For a copy that was stopped. It has no address. See Note [Overruns].
    Branch,    // For a part of a tree that has yet to grow here. It has only a route. See Note [Branches].
  };

  // It only rises, until the record is let go of.
  enum class Interest : uint8_t {
    None,
    Wanted,    // Something waits for it.
    Demanded,  // And the job's result waits for that.
  };
  enum class Relay : uint8_t {
    None,
    Given,     // The source is another reader, to which this node was redirected.
    Followed,  // Likewise, but only a neighbour was redirected.
  };

  Value remote;  // Weak.
  Address address;
  PeerId source = kNoPeer;  // Where to fetch it from.
  Role role = Role::Value;
  bool was_dropped = false;  // The source thinks that this node has it.
  bool is_lazy = false;      // It was not evaluated when it was last mentioned.
  uint32_t part_bytes = 0;   // Roughly, if it is an evaluated part of a spark's result.

  Relay relay = Relay::None;
  uint8_t redirects = 0;
  PeerId redirected_by = kNoPeer;
  std::shared_ptr<Frontier> frontier;  // May be null.
  size_t index = 0;                    // In it.
  std::shared_ptr<Purse> purse;        // May be null. See Note [Waits buy bytes].
  Wish wish;

  PeerId holder = kNoPeer;  // The node that keeps `held` alive for it.
  Address held;

  Id carrier = 0;  // For a Loan: the spark that it went with.
  uint32_t code = 0;

  PeerId asked = kNoPeer;  // While a request is open. The record's id names the request.
  uint32_t failures = 0;   // How many ways of getting it have failed.
  uint32_t requests = 0;   // How many it has opened.
  uint8_t rounds = 0;      // How often it has tried all of its route.
  bool gave_way = false;   // To a cycle of waits, in this round.
  bool is_let_go = false;  // Only recipes reached it, and no packet has named it since.
  Interest interest = Interest::None;
  bool is_entered = false;  // By a task of this node.

  [[nodiscard]] bool is_wanted() const { return interest != Interest::None; }
  [[nodiscard]] bool is_demanded() const { return interest == Interest::Demanded; }
  [[nodiscard]] bool is_relayed() const { return relay != Relay::None; }
  [[nodiscard]] bool is_common() const { return role == Role::Constant || (frontier && frontier->is_common); }
  // Whether its source is known to have it evaluated.
  [[nodiscard]] bool is_ready() const { return role == Role::Value && !is_lazy; }
  [[nodiscard]] bool is_lent() const { return role == Role::Loan || role == Role::Spark; }
  // Its first anchor is taken for the thunk itself, with no path, so no other way may be added to its route.
  [[nodiscard]] bool has_fixed_route() const { return is_lent() || role == Role::Overrun; }
  // Whether a cycle of waits through it may be its own fault, and not the program's.
  [[nodiscard]] bool is_detour() const { return failures > 0 || role == Role::Overrun; }
  // Whether it goes past its holder, to a node that need not have kept the value. See Note [Shortcuts].
  [[nodiscard]] bool takes_shortcut() const {
    return failures == 0 && holder != kNoPeer && holder != source && held == address;
  }
  // Where other nodes may be sent for it, or kNoPeer. A relay has only this node's needs in mind.
  [[nodiscard]] PeerId public_source() const {
    if ((role != Role::Value && role != Role::Loan) || failures > 0) return kNoPeer;
    return is_relayed() ? redirected_by : source;
  }
  [[nodiscard]] Value route() const { return remote.pointer(0); }
};

// A Remote that already has its value, which was fetched before it was needed. Entering it shows that a
// reader has come there, so it is time to fetch more. Its value is always evaluated: one that led to a
// placeholder would hide it from whatever brings its value, and could be taken for that value.
struct Tripwire {
  static constexpr uint8_t kSubkind = 1;

  static bool is(Value value) {
    return !value.is_evaluated() && value.kind() == Kind::Remote && value.header().extra() == kSubkind;
  }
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
  Slab<Placeholder> records_;
  std::vector<Id> young_;
  std::vector<Id> unreached_;
  absl::flat_hash_set<uint32_t> dropped_loans_;
  std::vector<Id> lapsed_;
  heap::WeakList<Laid> tripwires_;
};

}  // namespace lazuli::graph
