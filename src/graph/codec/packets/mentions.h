// What an address in a packet does to the reader's tables. Whatever this node already has under the address
// is used, and a placeholder for it is resolved as soon as any packet brings it. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "graph/hints/copies/thunk_copies.h"
#include "graph/names/tables.h"
#include "graph/repair/dropped_inputs.h"
#include "graph/repair/positions.h"

namespace lazuli::graph {

class Mentions {
 public:
  struct Place {
    uint32_t parent = Positions::kRoot;
    uint32_t field = 0;
  };

  struct Reference {
    Address address;
    PeerId sender = kNoPeer;
    PeerId source = kNoPeer;
    bool is_held = true;    // Otherwise the sender keeps it just long enough to be asked for a hold.
    bool is_known = false;  // The sender thinks that this node has it.
    bool is_lazy = false;   // It was not evaluated.
    uint32_t part_bytes = 0;
  };
  struct Taken {
    Entry entry = kNoEntry;
    Id made = 0;  // A new placeholder.
  };

  Mentions(Tables& tables, ThunkCopies& thunks, DroppedInputs& dropped_inputs, Positions& positions)
      : tables_(tables), thunks_(thunks), dropped_inputs_(dropped_inputs), positions_(positions) {}

  void start_packet() { twins_.clear(); }
  // As in Directory, but a doomed address stands for its twin. See Note [Doomed garbage].
  Entry look_up(Address address);
  Entry bind(Address address, Value object);
  // A lent thunk can have no twin, since its lender will ask for it by its address.
  void make_way_for_loan(Address address);

  Taken take_reference(const Reference& reference, Place place);
  // A packet has brought an object for an entry that is bound. Returns what the entry now stands for.
  Value adopt(Entry entry, Value object);
  // Before that: gives routes to what lies below the object, which is at `position`.
  void route_below(Entry entry, Value object, Place place, uint32_t position);
  // See Note [Sightings].
  void note_sighting(Value object, Place place);
  // For a copy of a thunk, whose variables have no route. Gives what this node uses for it.
  Value take_copy(Address address, Value thunk, PeerId sender);

 private:
  void merge(Placeholder& record, const Reference& reference, Place place);
  Value route_for(const Reference& reference, Place place);
  Value route_below(const Placeholder& record, Value object, Place place);

  Tables& tables_;
  ThunkCopies& thunks_;
  DroppedInputs& dropped_inputs_;
  Positions& positions_;
  absl::flat_hash_map<Address, Entry> twins_;
};

}  // namespace lazuli::graph
