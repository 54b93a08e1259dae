// The global heap's part in local collections, which is all that global collection is: a placeholder that
// dies here releases its hold there. Not thread-safe.
//
// What is kept, from strongest to weakest:
//   1. what tasks, requests and other nodes' holds reach
//   2. what the cached inputs of recent loans reach, and the remains of copies (see remains.h)
//   3. what recipes reach. It keeps no hold and no request, so it keeps nothing alive on another node
// The last two yield if they pin ever more memory. A cycle that spans nodes is found by a census.
#pragma once

#include <cstdint>

#include "graph/codec/regions/regions.h"
#include "graph/collection/census.h"
#include "graph/collection/remains.h"
#include "graph/hints/copies/thunk_copies.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"
#include "graph/repair/dropped_inputs.h"
#include "graph/repair/reruns.h"

namespace lazuli::graph {

class Collection final : public Component, private heap::Roots {
 public:
  Collection(Tables& tables, Regions& regions, ThunkCopies& thunks, Reruns& reruns,
             DroppedInputs& dropped_inputs, Census& census);
  ~Collection() override;

  // Something has become garbage that may keep other nodes busy.
  void hurry() { is_hurried_ = true; }
  // Its lender has no use for it. Unless it ends by itself in the time that a collection takes, that hurries
  // one.
  void note_cancelled(Value spark);
  void set_nodes_per_core(int64_t count) { nodes_per_core_ = count; }
  // The start of the old space, which the last major collection filled before it came to the recipes.
  [[nodiscard]] size_t needed_bytes() const { return needed_bytes_; }
  // Of those, what this node's own tasks reach.
  [[nodiscard]] size_t task_bytes() const { return task_bytes_; }
  [[nodiscard]] const Remains& remains() const { return remains_; }
  void note_release() { has_releases_ = true; }
  // Other nodes wait for this one to find its garbage, so it collects even if it has room, for a small share
  // of its time. Returns when to call it again.
  Time step(Time now);

  void on_peer_lost(PeerId /*peer*/) override { hurry(); }
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  enum class Phase : uint8_t { Roots, Undoubted, Held, Cache, Recipes };

  [[nodiscard]] bool may_pin_stream() const;
  [[nodiscard]] Duration likely_cost() const;
  [[nodiscard]] bool was_in_vain() const;
  void age_cache();
  void trace_cache(heap::Collector& collector);
  void trace(heap::Collector& collector) override;
  bool trace_dependents(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override;

  Tables& tables_;
  Regions& regions_;
  ThunkCopies& thunks_;
  Reruns& reruns_;
  DroppedInputs& dropped_inputs_;
  Census& census_;
  Remains remains_{tables_, thunks_};
  Phase phase_ = Phase::Roots;  // What has been traced.
  size_t held_bytes_ = 0;
  size_t used_bytes_ = 0;  // Without what only the cache and the recipes keep.
  size_t needed_bytes_ = 0;
  size_t task_bytes_ = 0;
  bool is_mostly_spare_ = false;
  size_t old_before_bytes_ = 0;  // The last major collection.
  Growth cache_growth_;
  std::vector<Value> cancelled_;  // Weak. Since the last major collection.
  Time cancelled_at_;             // The first of them.
  Time collected_at_;
  Time cache_aged_at_;
  size_t live_at_ageing_bytes_ = 0;
  int64_t nodes_per_core_ = 1;
  uint64_t runs_at_collection_ = 0;
  bool has_changed_ = true;
  bool is_hurried_ = false;
  bool has_releases_ = false;
};

}  // namespace lazuli::graph
