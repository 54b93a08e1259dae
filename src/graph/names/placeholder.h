// The record of one placeholder: a name, a route, and the state of its fetch. Plain values: placeholders.h
// has their table.
//
// Note [States of a fetch]
//
//              redirected; or a relay or a shortcut has failed, and it turns back
//               .----.
//               v    |    its holder has failed            an anchor has failed
//     made --> Direct ---------------------------> Repair <--. and it tries the next
//                 |                                 | | '----'
//                 '--a reply--> resolved <--a reply-' '--no way is left--> resolved to a Lost failure
//
// In either state, at most one request is open. Direct opens one when the value is wanted, or ahead of that;
// Repair only when it is wanted. Nothing leads back from Repair. protocol/fetcher.h makes the moves.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "code/object.h"
#include "graph/names/address.h"
#include "graph/names/slab.h"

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

  bool is_backwards = false;  // It is being read from the last to the first.
  size_t cursor = 0;          // After the last one entered.
  size_t misses = 0;
  size_t scan_length = 0;
  size_t extras = 0;        // That have arrived.
  Id request = 0;           // The last fetch that listed extras.
  PeerId lender = kNoPeer;  // Its last answer was a thunk, so the members near that one are likely to be too.
};

// What a placeholder's fetch asks for.
struct Wish {
  size_t budget_bytes = 0;
  size_t extras = 0;
  Order order = Order::DepthFirst;
  bool goes_on = false;
  size_t read_bytes = 0;

  bool operator==(const Wish&) const = default;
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

  // What keeps the value alive on another node.
  struct Hold {
    PeerId peer = kNoPeer;
    bool is_let_go = false;   // Only recipes reached it, and no packet has named it since.
    bool is_severed = false;  // The peer has dropped the hold, as their link broke.
    Address address;

    bool operator==(const Hold&) const = default;
  };

  // It is asked for by its address.
  struct Direct {
    Relay relay = Relay::None;
    uint8_t redirects = 0;
    PeerId redirected_by = kNoPeer;

    bool operator==(const Direct&) const = default;
  };
  // It is sought along its route.
  struct Repair {
    uint32_t failures = 1;  // How many ways have failed in this round.
    uint8_t rounds = 0;     // How often it has tried all of its route.
    bool gave_way = false;  // To a cycle of waits, in this round.

    bool operator==(const Repair&) const = default;
  };
  // The record's id names the request.
  struct Request {
    PeerId peer = kNoPeer;  // While one is open.
    uint32_t count = 0;     // How many it has opened.

    bool operator==(const Request&) const = default;
  };

  // What steers the size and the time of its fetch. No answer depends on it.
  struct Reading {
    std::shared_ptr<Frontier> frontier;  // May be null.
    size_t index = 0;                    // In it.
    std::shared_ptr<Purse> purse;        // May be null. See Note [Waits buy bytes].
    Wish wish;
    uint32_t part_bytes = 0;  // Roughly, if it is an evaluated part of a spark's result.
    bool is_lazy = false;     // It was not evaluated when it was last mentioned.
    bool is_entered = false;  // By a task of this node.

    bool operator==(const Reading&) const = default;
  };

  Value remote;  // Weak. It points to the route.
  Address address;
  PeerId source = kNoPeer;  // Where to fetch it from.
  Role role = Role::Value;
  bool was_dropped = false;  // The source thinks that this node has it.
  Interest interest = Interest::None;
  uint32_t code = 0;  // Of a thunk that is lent.
  std::variant<Direct, Repair> state = Direct{};
  Request request;
  Id carrier = 0;  // For a Loan: the spark that it went with.
  Hold hold;
  Reading reading;

  bool operator==(const Placeholder&) const = default;
  [[nodiscard]] bool is_wanted() const { return interest != Interest::None; }
  [[nodiscard]] bool is_demanded() const { return interest == Interest::Demanded; }
  [[nodiscard]] bool is_asked() const { return request.peer != kNoPeer; }
  [[nodiscard]] bool is_in_repair() const { return std::holds_alternative<Repair>(state); }
  // Null in a repair.
  Direct* direct() { return std::get_if<Direct>(&state); }
  [[nodiscard]] uint32_t failures() const { return is_in_repair() ? std::get<Repair>(state).failures : 0; }
  [[nodiscard]] Relay relay() const { return is_in_repair() ? Relay::None : std::get<Direct>(state).relay; }
  [[nodiscard]] bool is_relayed() const { return relay() != Relay::None; }
  [[nodiscard]] bool is_common() const {
    return role == Role::Constant || (reading.frontier && reading.frontier->is_common);
  }
  // Whether its source is known to have it evaluated.
  [[nodiscard]] bool is_ready() const { return role == Role::Value && !reading.is_lazy; }
  [[nodiscard]] bool is_lent() const { return role == Role::Loan || role == Role::Spark; }
  // Its first anchor is taken for the thunk itself, with no path, so no other way may be added to its route.
  [[nodiscard]] bool has_fixed_route() const { return is_lent() || role == Role::Overrun; }
  // Whether a cycle of waits through it may be its own fault, and not the program's.
  [[nodiscard]] bool is_detour() const { return is_in_repair() || role == Role::Overrun; }
  // Whether it goes past its holder, to a node that need not have kept the value. See Note [Shortcuts].
  [[nodiscard]] bool takes_shortcut() const {
    return !is_in_repair() && hold.peer != kNoPeer && hold.peer != source && hold.address == address;
  }
  // Where other nodes may be sent for it, or kNoPeer. A relay has only this node's needs in mind.
  [[nodiscard]] PeerId public_source() const {
    if ((role != Role::Value && role != Role::Loan) || is_in_repair()) return kNoPeer;
    return is_relayed() ? std::get<Direct>(state).redirected_by : source;
  }
  [[nodiscard]] Value route() const { return remote.pointer(0); }
};

}  // namespace lazuli::graph
