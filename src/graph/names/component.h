// What every part of a global heap that keeps state must answer for. GlobalHeap makes its parts through one
// function, and tells all of them of each event, in the order in which it made them. All calls need a pause.
#pragma once

#include <cstdint>

#include "code/object.h"
#include "graph/names/address.h"

namespace lazuli::graph {

// How another node's part of a snapshot knows a value of this node's.
struct ExportName {
  static ExportName of(Address address) { return {address.origin, address.slot, 0}; }
  static ExportName of_spark(PeerId lender, uint64_t request) { return {lender, request, 1}; }
  static ExportName of_piece(PeerId home, uint64_t region, uint64_t piece) {
    return {home, region, 2 + piece};
  }

  PeerId peer = kSelf;
  uint64_t number = 0;
  uint64_t sort = 0;
};

class Exports {
 public:
  virtual void add_export(ExportName name, Value value) = 0;
  // That node will ask for some of them.
  virtual void add_reader(PeerId reader) = 0;

 protected:
  ~Exports() = default;
};

class Component {
 public:
  Component() = default;
  Component(const Component&) = delete;
  Component& operator=(const Component&) = delete;
  virtual ~Component() = default;

  // The link has broken. Nothing more will come of what was asked of the peer, and it has dropped this node's
  // holds. It may be heard from again.
  virtual void on_peer_lost(PeerId peer) = 0;
  // The node is nearly full. Lets go of what can be had again, and does not collect.
  virtual void shed() = 0;
  // Lists what other nodes count on it for, and changes nothing. A restore keeps only that, constants and
  // trees: every component begins the new run empty, so no answer may depend on the rest of its state.
  virtual void save(Exports& exports) = 0;
};

}  // namespace lazuli::graph
