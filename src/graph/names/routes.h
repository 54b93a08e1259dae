// Routes, and the recipes that they start from. Not thread-safe.
//
// Note [Routes]
// A route says how else to get a placeholder's value. It is a list in the local heap, so routes share their
// beginnings and are collected with their placeholders. Read from the placeholder outwards, each link is a
// run of field selections, a fork (see Note [Sightings]) or an anchor:
//
//   Peer    a node that had this address, with a route of its own. It walks the path in its heap
//   Recipe  a thunk that this node lent, or a top-level constant. It is evaluated again, once
//
// A route may pass several Peer anchors. They are tried nearest first, each with the path that leads from it.
// Routes never travel: a receiver derives them from positions in the packet. An immediate is the empty route.
//
// Long routes together may take a small part of the memory limit, beyond which the oldest are dropped. Before
// a repair follows a long one, it is *cut*: a link on the way becomes an anchor, whose recipe is a
// placeholder with the rest of the route. So no path is long, and all that lies below a cut shares one repair
// of what lies above it.
//
// A recipe is kept only while a route starts from it, and yields if it pins ever more memory.
//
// Note [Leased recipes]
// The recipe of a table's shard leads to the round before, and so on back to the first. While its *lease*
// lasts, it needs none of that: it is the way to a spare (see Note [Spares]), and the last to yield. After
// that it could only repeat all those rounds on one node, so a chain of such recipes is kept short.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <absl/hash/hash.h>

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "graph/names/address.h"
#include "graph/names/slab.h"
#include "heap/heap.h"

namespace lazuli::graph {

// Tells, from one major collection to the next, whether something that is kept just in case has caught the
// head of a stream.
class Growth {
 public:
  bool is_runaway(size_t pinned_bytes);
  [[nodiscard]] bool is_rising() const { return rises_ > 0; }
  [[nodiscard]] size_t last_bytes() const { return last_bytes_; }

 private:
  size_t last_bytes_ = 0;
  uint32_t rises_ = 0;
};

struct Anchor {
  PeerId peer = kSelf;
  Address address;             // If it is a peer's.
  std::optional<Value> value;  // Otherwise, unless the recipe has yielded.
  Path path;
  // If it is only an object on the way: a hash of how it was reached, which outlasts its address.
  std::optional<size_t> way;
};

inline size_t extend_way(size_t way, Run run) { return absl::HashOf(way, run.field, run.count); }

// Another route to an object that this node had already.
struct Sighting {
  Value object;
  Value route;
};

class Routes {
 public:
  explicit Routes(heap::Heap& heap) : heap_(heap) {}

  Value from_recipe(Value thunk);
  // For a lent thunk that has come home with this header: a route whose fields are its recipe's free
  // variables.
  Value to_variables(Value loan_route, Header thunk);

  // For the recipes that are made until the next call. 0 is none.
  void use_lease(uint64_t lease);
  void end_lease(uint64_t lease) { leases_.erase(lease); }

  // Asks the peer first, and then follows `rest`.
  Value through_peer(PeerId peer, Address address, Value rest);
  // Gives the empty route if that one has grown too long.
  Value extend(Value route, Run run);
  // Tries all of `first` and then `second`, unless that makes too many ways.
  Value either(Value first, Value second);

  // Cuts each of its ways, if it is long. It needs a pause.
  void cut(Value route, absl::FunctionRef<Value(Value route)> make_placeholder);

  // Counts from 0.
  std::optional<Anchor> anchor(Value route, size_t number);
  // As anchor(), for one who will not use its recipe.
  std::optional<Anchor> find_anchor(Value route, size_t number);
  // The links on its longest way.
  static uint64_t length(Value route);
  // If its nearest link is a run. The rest of the route is then that link's pointer.
  static std::optional<Run> run_of(Value route);
  // Whether anchor() has given out a recipe since the last call.
  bool take_use() { return std::exchange(was_used_, false); }
  // Tells when its first recipe was made, or without one its last anchor.
  static uint64_t birth(Value route);
  static bool has_recipe(Value route);
  // Whether its first recipe is: see Note [Varying thunks].
  static bool is_varying(Value route);
  // The older is the less likely to depend on the other's recipe. One without a recipe is younger than any
  // with.
  static bool is_older(Value route, Value other) { return birth(route) < birth(other); }

  // A placeholder may outlive the object that it was seen in. So the latest sightings keep their objects, as
  // a recipe does, within a bound.
  void add_sighting(Sighting sighting);
  std::deque<Sighting> take_sightings();

  // Gives up the sightings, the long routes, and the recipes that pinned much at the last major collection,
  // unless they are leased.
  void yield_large();
  // Gives up those that only other recipes reached then. A chain of them can pin any amount, although each
  // seems small: they share what they pin, and what has been spilled is not counted. Leased ones that pin
  // much go too.
  void yield_indirect();

  [[nodiscard]] size_t bytes() const {
    return recipes_.size() * sizeof(Recipe) + sightings_.size() * sizeof(Sighting);
  }

  // The steps of a collection. Tracing repeats until it returns false.
  void begin_collection(const heap::Collector& collector);
  bool trace_recipes(heap::Collector& collector);
  void end_collection(const heap::Collector& collector);
  // Whether a recipe pinned more at the last major collection than at the one before.
  [[nodiscard]] bool has_rising_recipe() const { return has_rising_recipe_; }
  // What only recipes kept at the last major collection.
  [[nodiscard]] size_t pinned_bytes() const { return pinned_bytes_; }

 private:
  struct Recipe {
    Value anchor;  // Weak.
    Value thunk;
    Growth growth;
    bool is_indirect = false;
    uint64_t lease = 0;
  };

  Value make_link(uint32_t kind, Value rest, uint64_t first, uint64_t second);
  // Whether a link may be added to it.
  bool may_grow(Value route);
  void drop_long_routes(size_t most_stretches);
  void set_recipe(Value link, Value thunk);
  [[nodiscard]] bool is_leased(const Recipe& recipe) const { return leases_.contains(recipe.lease); }
  void yield_if(const auto& test);
  bool trace_reached_recipes(heap::Collector& collector);
  void trace_sightings(heap::Collector& collector);
  Anchor read_anchor(Value link, Path path);

  heap::Heap& heap_;
  Slab<Recipe> recipes_;
  std::vector<Id> young_;
  std::vector<Id> unreached_;
  std::deque<Sighting> sightings_;
  size_t young_sightings_ = 0;  // The last so many. The others hold nothing young.
  bool has_traced_sightings_ = false;
  uint64_t births_ = 0;
  // The bits of a link at the end of each whole stretch of a long route. Weak. Evaluators add to it as they
  // decode.
  absl::flat_hash_set<uint64_t> stretches_;
  std::mutex stretches_mutex_;
  uint64_t last_dropped_birth_ = 0;  // No route that is as old may be long.
  absl::flat_hash_set<uint64_t> leases_;
  uint64_t lease_ = 0;
  size_t pinned_bytes_ = 0;  // By all recipes, so far in this major collection.
  bool has_rising_recipe_ = false;
  bool was_used_ = false;
};

}  // namespace lazuli::graph
