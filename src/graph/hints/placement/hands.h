// Deals out the lazy lists that sparks are to read, before the sparks are lent. It is the loop's, but for the
// goals of its tasks.
//
// Note [Hands]
// A program that deals a pool to its sparks, as `transpose` does, gives each a *hand*: a list of which only
// the first cell has been made. The thunk for the rest reads what the other hands read, so a borrower would
// pay round trips for each cell, and be sent the whole pool. So an ordinary task first walks the spines of
// all the hands of a list of sparks, and none of those is lent meanwhile. It enters no element.
//
// A list that has barely begun may also be a generator, and endless. So the task has a small part of the
// sparks' time, and of the memory. If it runs out, their code is tried again ever more seldom.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <span>

#include "base/time.h"
#include "graph/hints/placement/inputs.h"
#include "graph/names/component.h"
#include "heap/heap.h"

namespace lazuli::graph {

struct Tables;

bool is_hand(Value input);

class Hands final : public Component, private heap::Roots {
 public:
  explicit Hands(Tables& tables);
  ~Hands() override;

  bool has_hand(Value spark, Value sibling);
  // Whether the spark has a hand that is worth a try. `sibling` is as in Inputs.
  bool are_due(Value spark, Value sibling);
  // `each` is the time of a spark, or zero if that is unknown.
  void deal(std::span<const Value> sparks, Duration each);
  [[nodiscard]] bool are_being_dealt(uint32_t code) const;

  void on_peer_lost(PeerId /*peer*/) override {}
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  class Walker;

  // Of one code.
  struct Deals {
    std::shared_ptr<Walker> last;
    Time overdue_at;
    uint64_t in_vain = 0;  // Chances since a task last came to its end.
  };

  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  Inputs inputs_;
  absl::flat_hash_map<uint32_t, Deals> deals_;
};

}  // namespace lazuli::graph
