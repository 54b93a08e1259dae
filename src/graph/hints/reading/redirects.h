// Sends readers elsewhere, so that no node serves much more than its share. Not thread-safe.
//
// A reader of a thunk that was lent inside a packet goes to the borrower. A reader of a value that already
// has several goes to one of those, chosen at random, so the value spreads down a tree, and so do the waits
// for it while it is evaluated. A reader is only ever sent to an earlier one, so the tree has no cycle.
// Whoever is redirected in vain comes back, and is served.
//
// Note [Common values]
// A redirect spares the home the bytes, but not the connection. So in a large job, an input of a loan or a
// constant is asked for along links that are open already: from the lender, or from the parent in the job's
// tree. That node does not name its own source, but fetches for all who ask it. Elements of large arrays are
// the exception, since each has few readers.
#pragma once

#include <cstdint>

#include "graph/codec/messages.h"
#include "graph/codec/packets/measure.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

// A reply has brought `value` for a common placeholder, and left `frontier`.
void note_common(Tables& tables, const Placeholder& asked, PeerId sender, Value value,
                 const Frontier& frontier);

class Redirects {
 public:
  Redirects(Tables& tables, Origins& origins) : tables_(tables), measure_(tables, origins) {}

  // Tells the asker which of the fetch's extras have been lent. Returns whether it has also redirected the
  // fetch.
  bool redirect(PeerId asker, const Fetch& fetch);

 private:
  // Both give kNoPeer if there is none.
  PeerId borrower_of(Entry entry, PeerId asker);
  PeerId relay_for(Entry entry, PeerId asker, const Fetch& fetch);

  bool is_worth_relaying(Value value, PeerId asker);

  Tables& tables_;
  Measure measure_;
  uint64_t choices_ = 0;
};

}  // namespace lazuli::graph
