// Makes the thunks that several nodes have, or grow, entries of a write-once table. Evaluators call the
// Interceptor; the rest is the loop's.
//
// Note [Findings]
// A cell of a lazy array, a copy in a map and a value below a tree's recipe each go by a key: see
// thunk_keys.h. An evaluator that enters a thunk of a code that is worth it looks the key up.
//
//   it has a value    the thunk gets that
//   it is claimed     the task waits, and then enters the thunk again. The thunk stays as it was
//   neither           the task evaluates it. If the run ends first, it claims it. Then it publishes the value
//
// A task waits on a Remote whose pointer is the thunk, and which is resolved to that whatever happens.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/spin_lock.h"
#include "graph/hints/copies/costs.h"
#include "graph/hints/copies/thunk_keys.h"
#include "graph/hints/copies/tree_recipes.h"
#include "graph/hints/entries/entry_exchange.h"
#include "graph/hints/entries/entry_values.h"
#include "graph/names/address.h"
#include "machine/interceptor.h"

namespace lazuli::graph {

struct Tables;

class Findings : private machine::Interceptor, private heap::Roots {
 public:
  Findings(Tables& tables, Costs& costs, TreeRecipes& trees);
  ~Findings() override;

  // Other nodes have thunks of this code too.
  void note_shared(CodeNumber code);
  // Every node that has the object, or one of equal value, may give it this name. It holds from the next
  // step.
  void name(Value object, Digest name) { new_names_.emplace_back(object, name); }
  void name(Value copy, Address address);
  // For the variables of a lazy array: the names that they have, or new ones. In a pause.
  std::vector<Digest> names_of(std::span<const Value> objects);
  // For one that has come with its name.
  void name_variable(Value object, Digest name);
  // These two are for a snapshot, in a pause. The first is in the order of the names.
  [[nodiscard]] std::vector<std::pair<Digest, Value>> named_variables() const;
  [[nodiscard]] const absl::btree_set<CodeNumber>& shared_codes() const { return shared_; }

  EntryExchange& exchange() { return exchange_; }
  EntryValues& values() { return values_; }
  // Returns when to call it again.
  Time step(Time now);
  void shed();
  [[nodiscard]] size_t bytes() const { return table_.bytes() + values_.bytes() + names_.bytes(); }

 private:
  struct Open {
    Value thunk;  // Weak.
    Digest key;
  };
  struct Wait {
    Value remote;
    Digest key;
  };
  struct alignas(128) Finder {
    ThunkKeys keys;
    std::vector<Value> keyless;  // Weak. The variables of a thunk that had no key.
    std::vector<Open> open;      // Entered in this run.
    EntryBatch batch;
    uint64_t entered = 0;
    uint64_t hits = 0;
    uint64_t misses = 0;
  };

  std::optional<Value> intercept(Value thunk, Header header) override;
  void after_run(machine::TaskId task) override;
  void trace(heap::Collector& collector) override;
  void sweep(heap::Collector& collector) override;

  bool is_claimed(Digest key, Time now);
  // Returns false if it is still under way.
  bool close(const Open& open, bool has_claim, EntryBatch& batch);
  void note_variable(Digest name);
  void take_new_names();
  void name_keyless(std::vector<Value> objects);
  void end_waits(Time now);
  void choose_codes();

  Tables& tables_;
  Costs& costs_;
  TreeRecipes& trees_;
  memo::Budget budget_;
  WriteOnceTable table_;
  EntryValues values_;
  EntryExchange exchange_;
  ObjectNames names_;  // Changed only in a pause.
  std::vector<std::pair<Value, Digest>> new_names_;
  uint64_t names_made_ = 0;
  absl::btree_set<Digest> variable_names_;  // The first so many.
  std::vector<Finder> finders_;

  SpinLock lock_;                                                    // For the next three.
  absl::flat_hash_map<machine::TaskId, std::vector<Open>> claimed_;  // Each task's innermost is last.
  size_t claims_ = 0;
  std::vector<Wait> waits_;
  std::atomic<Time> waits_checked_at_{};

  absl::btree_set<CodeNumber> shared_;
  Codes codes_{};
  Codes dear_codes_{};  // Those that are claimed as they are entered.
  Duration cost_{};     // Of the dearest.
  int64_t key_words_ = 0;
  int64_t most_words_ = 0;
  Time choose_at_{};
};

}  // namespace lazuli::graph
