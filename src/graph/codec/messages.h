// The items of a message that have more than a request's id. Reading throws Error on malformed input.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "graph/codec/packet.h"
#include "graph/names/address.h"
#include "graph/names/links.h"
#include "graph/names/slab.h"

namespace lazuli::graph {

void write_path(ByteWriter& out, const Path& path);
Path read_path(ByteReader& in);

struct Fetch {
  // Where the asker may be sent instead.
  enum class Serving : uint8_t {
    Anywhere,
    NoRelay,  // It is well into a structure from this node.
    Direct,   // Nowhere.
    Relay,    // Likewise, and this node is its relay.
  };

  Id request = 0;
  Address address;
  Path path;
  size_t budget_bytes = 0;
  size_t read_bytes = 0;  // Of the packet that the asker has read through to come here. See Note [Guesses].
  Order order = Order::DepthFirst;
  size_t sure_extras = 0;       // So many may go beyond the budget.
  std::vector<Address> extras;  // Also wanted, if they are ready and there is room.
  Serving serving = Serving::Anywhere;
  bool is_demanded = false;
  bool is_constant = false;  // The address's slot is the number of its code.
  bool is_ahead = false;     // Nobody waits yet. It is declined unless it is quick to answer.
  bool only_looks = false;   // Likewise, and nothing is to be evaluated for it.
  bool is_repair = false;    // Only an evaluated answer will do.
  bool goes_on = false;      // The extras continue a scan.
  bool was_dropped = false;  // The asker no longer has what it was sent.
  bool is_first = false;     // The asker heard of it in a loan.
  bool is_overrun = false;   // The asker has stopped a copy of it, and wants no other.

  // What was dropped may have been a value.
  [[nodiscard]] bool takes_thunk() const { return !is_repair && !was_dropped; }
  void write(Links& links, PeerId to) const;
  static Fetch read(ByteReader& in, Links& links, PeerId from);
};

// See Note [Cycles of waits].
struct Probe {
  Id request = 0;  // The sender's, which the probe follows.
  PeerId marked = kSelf;
  Id marked_request = 0;
  uint64_t marked_try = 0;  // Placeholder::requests, since one id serves every try.
  uint64_t hops = 0;
  uint64_t next_mark = 0;
  uint64_t interval_ms = 0;  // Of the request that sent it. With 0, it gives way to no other.
  uint64_t rank = 0;         // Random.
  bool passed_task = false;  // These four are since the mark.
  bool passed_attempt = false;
  bool passed_repair = false;
  bool passed_shortcut = false;
  bool ends_shortcut = false;  // The next one that it meets.
  bool ends_attempt = false;   // Likewise.

  void write(Links& links, PeerId to) const;
  static Probe read(ByteReader& in, Links& links, PeerId from);
};

}  // namespace lazuli::graph
