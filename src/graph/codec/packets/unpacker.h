// Turns packets into objects. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <span>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "graph/codec/packets/mentions.h"
#include "graph/codec/packets/packet_reader.h"
#include "graph/codec/regions/regions.h"
#include "graph/codec/walk.h"
#include "graph/hints/copies/copying.h"
#include "graph/names/tables.h"
#include "graph/repair/positions.h"

namespace lazuli::graph {

class Unpacker {
 public:
  // What a packet brought besides its roots.
  struct Yield {
    Frontier frontier;  // Its bytes are those of the roots.
    size_t extras = 0;
    bool is_partial = false;  // It left something with its sender.
    // Of its objects that have addresses, how many more this node had already than it lacked.
    int64_t surplus = 0;
  };

  Unpacker(Tables& tables, Regions& regions, Copying& copying, DroppedInputs& dropped_inputs)
      : tables_(tables),
        regions_(regions),
        copying_(copying),
        positions_(tables.routes, tables.code),
        mentions_(tables, copying.thunks, dropped_inputs, positions_) {}

  // What each returns lasts until the next call or collection. On malformed input each throws Error, and
  // leaves what it could not read as lost.
  Value unpack_reply(ByteReader& in, PeerId sender, Value route);
  std::span<const Value> unpack_sparks(ByteReader& in, PeerId sender);
  Yield& last_yield() { return yield_; }

 private:
  struct Place : Mentions::Place {
    bool is_spine = true;
  };

  struct Loan {
    uint64_t number = 0;
    std::vector<Address> cached;
  };

  static Place place_of(const Walk::Frame& frame);
  Walk::Frame frame_for(Value object, Place place);

  void unpack(ByteReader& in, PeerId sender, Value route);
  void read_roots(std::span<Value> roots);
  void walk();
  void read_extra();
  bool read_stretch();
  Value read(Place place);
  void read_names();
  Value read_chain(Place place);
  Value read_reference(uint8_t op, Place place);
  Value read_region(Place place);
  Value read_stored();
  Value seen(Address address);
  // Returns the object's position.
  uint32_t push_pointers(Value object, Place place);
  Value add_anonymous(Value object, Place place);
  Value add_named(Value object, Place place);
  Entry adopt_named(Address address, Value object, Place place, uint32_t position);
  Value add_lazy_array(Place place);
  Value read_branch(Place place);
  Value add_recipe(Value thunk, Place place);
  Value add_copy(Value thunk, Address address, Place place);
  void keep_borrowed(Entry entry, bool is_root);
  void cache(Entry entry);
  void uncache_older(uint32_t code);

  Tables& tables_;
  Regions& regions_;
  Copying& copying_;
  ByteReader* in_ = nullptr;
  size_t packet_bytes_ = 0;
  PeerId sender_ = kNoPeer;
  bool has_sparks_ = false;
  std::vector<Lead> leads_;
  PacketReader reader_{tables_.links, tables_.code, tables_.heap};
  Walk walk_;  // A frame's note is twice its object's position, plus 1 on the spine.
  Scratch<Value> numbered_;
  Positions positions_;
  Mentions mentions_;
  std::vector<Value> roots_;
  std::vector<std::tuple<Value, Address, Entry, LazyArrays::Image>> lazy_arrays_;
  std::vector<std::pair<Value, Address>> recipes_;
  std::vector<std::pair<Branches::Name, Value>> branches_;
  Yield yield_;
  uint64_t loans_ = 0;
  std::vector<Address> cached_;                                   // By this loan.
  absl::flat_hash_map<uint32_t, std::deque<Loan>> recent_loans_;  // By the code of their first spark.
  absl::flat_hash_map<Address, uint64_t> last_loans_;             // Which of those has last cached each.
};

}  // namespace lazuli::graph
