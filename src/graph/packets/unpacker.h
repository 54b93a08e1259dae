// Turns packets into objects. Whatever this node already has under an address is used in place of a new copy,
// and a placeholder for an address is resolved as soon as any packet brings it. Not thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "graph/packets/packet.h"
#include "graph/packets/walk.h"
#include "graph/repair/positions.h"
#include "graph/tables.h"

namespace lazuli::graph {

class Unpacker {
 public:
  // What a packet brought besides its roots.
  struct Yield {
    Frontier frontier;  // Its bytes are those of the roots.
    size_t extras = 0;
    bool is_partial = false;  // It left something with its sender.
  };

  explicit Unpacker(Tables& tables) : tables_(tables), positions_(tables.routes) {}

  // What each returns lasts until the next call or collection. On malformed input each throws Error, and
  // leaves what it could not read as lost.
  Value unpack_reply(ByteReader& in, PeerId sender, Value route);
  std::span<const Value> unpack_sparks(ByteReader& in, PeerId sender);
  Yield& last_yield() { return yield_; }

 private:
  struct Place {
    uint32_t parent = Positions::kRoot;
    uint32_t field = 0;
    bool is_spine = true;
  };

  static Place place_of(const Walk::Frame& frame);
  Walk::Frame frame_for(Value object, Place place);

  void unpack(ByteReader& in, PeerId sender, Value route);
  void read_roots(std::span<Value> roots);
  void walk();
  void read_extra();
  bool read_stretch();
  Value read(Place place);
  Value read_contents(uint8_t op);
  void read_names();
  PeerId read_peer();
  Address read_address();
  void read_shape();
  Value read_shaped(ByteReader& in, uint64_t code);
  Value read_chain(Place place);
  Value read_reference(PeerId source, bool is_known, Place place);
  void merge(Placeholder& record, PeerId source, bool is_known, Place place);
  Value route_for(Address address, PeerId source, Place place);
  Value seen(Address address);
  // Returns the object's position.
  uint32_t push_pointers(Value object, Place place);
  Value add_anonymous(Value object, Place place);
  Value add_named(Value object, Place place);
  Value adopt_known(Entry entry, Value object);
  Value route_below(const Placeholder& record, Value object, Place place);
  void note_sighting(Entry entry, Place place);
  void keep_borrowed(Entry entry, bool is_root);
  Address take_address();

  Tables& tables_;
  ByteReader* in_ = nullptr;
  PeerId sender_ = kNoPeer;
  bool has_sparks_ = false;
  bool is_large_ = false;
  Address next_;
  Walk walk_;  // A frame's note is twice its object's position, plus 1 on the spine.
  Scratch<Value> numbered_;
  std::vector<Address> addresses_;  // Of the copies.
  std::vector<Header> shapes_;
  std::vector<PeerId> peers_;
  Positions positions_;
  std::vector<Value> roots_;
  Yield yield_;
};

}  // namespace lazuli::graph
