// Turns what a fetch asks for into what its packet may hold. The reader's side is in read_ahead.h. Not
// thread-safe.
#pragma once

#include "graph/codec/messages.h"
#include "graph/codec/packets/measure.h"
#include "graph/codec/packets/packer.h"
#include "graph/names/tables.h"

namespace lazuli::graph {

class Planner {
 public:
  Planner(Tables& tables, Origins& origins) : tables_(tables), measure_(tables, origins) {}

  // `entry` is that of the fetch's address, if it has one. The asker becomes one of its readers.
  Plan plan(PeerId asker, const Fetch& fetch, Entry entry);

 private:
  void set_budgets(Plan& plan, const Fetch& fetch, Entry entry);

  Tables& tables_;
  Measure measure_;
};

}  // namespace lazuli::graph
