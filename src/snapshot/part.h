// One node's part of a snapshot: its heap, its tasks and sparks, and what crosses to other parts. Both calls
// need the evaluators stopped.
//
// A part is its fingerprint, what its node has measured, its memo entries, its shared arrays, its strings of
// stored data, the work that was under way, the crossings, and then the heap.
//
// Note [Meetings of snapshots]
// - Another node's death: its parent tells the root, with the node's *stake*. Once the store has dropped the
//   node too, the root ends the run or lets it be repaired. Recipes are saved, so a snapshot from just after
//   a death repairs what was lost.
// - A notice: the node asks for a cut and stays until the root ends the run, or says that it may go. Copies
//   on its disk do not count, so another partner is asked too. A cut that is interrupted is tried again.
// - A full node: spilled data is saved by the node that holds it, from its disk too. Neither a part that
//   waits to be stored nor a forked child counts against `--node-memory`, and the pages that change while a
//   child writes are held twice.
// - `ST`: references and arrays are saved with their owners. Each node of each run has its own range of keys,
//   so restored states never meet new ones.
// - `minimise`: the board and the attempts under way are saved.
// - A selector, or any thunk that is lent or copied: a loan whose borrower had not got it is evaluated again
//   from its recipe, and so is every lent selector. A borrower keeps a spark's result until the lender
//   acknowledges it, so one that is in flight is saved.
// - A failed value: it is saved with its message, and fails again if it is needed.
// - What nodes have measured: the costs of thunks and sparks are saved, so a restored run need not learn them
//   again.
// - Memo tables: the nodes divide a large table's shards among their parts. Each host pushes its own to the
//   others, while the tasks run (`snapshot/memo_entries.h`).
// - Copies of a long array: they get one address again, and the cells of a lazy one keep their keys
//   (`snapshot/shared_arrays.h`).
// - Recipes: if they keep much, those of finished values are left out, unless the node knows of a loss.
// - Regions: the home writes each once, and the others write references to it. They are ordinary data after a
//   restore.
// - Tables: entries are saved where they are. A task that was waiting for one asks again.
// - A long operation on integers: it is begun again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>

#include "blob/stream.h"
#include "graph/global_heap.h"
#include "graph/snapshots/crossings.h"
#include "sched/scheduler.h"
#include "snapshot/heap_loader.h"
#include "snapshot/recollection.h"
#include "snapshot/snapshot.pb.h"
#include "snapshot/stored_strings.h"

namespace lazuli::snapshot {

// The formats that a part is written in. A release loads the snapshots of any other that has the same.
std::string formats_name();
// Of those formats, and of where these blocks and their constants lie. Frames hold addresses that no map
// lists, so a part is of use only where this is the same.
Hash fingerprint_of(std::span<const Hash> blocks);

struct Run {
  machine::Machine& machine;
  sched::Scheduler& scheduler;
  graph::GlobalHeap& global_heap;
  Hash fingerprint;

  // A simulated one starts none.
  [[nodiscard]] size_t threads() const { return machine.counts_safe_points() ? 1 : machine.evaluators(); }
};

// What must be gathered before a fork, since it takes a lock.
struct Extras {
  absl::flat_hash_map<uint64_t, Value> replacements;  // For Remotes, by their bits.
  std::vector<Value> sparks;                          // That are in no queue.
  std::string board;
  std::string log;
  uint32_t epoch = 0;
  bool is_restored = false;  // The run began from a snapshot.
  bool has_lost_peer = false;
};

// It changes nothing that a task or another node could see. Throws Error.
wire::Summary write_part(const Run& run, const Extras& extras, Recollection last, const blob::Sink& sink);

struct LoadedPart {
  std::string log;
  Recollection recollection;
};

// survey() and load() are the two steps of HeapLoader, but that an annex collects by itself.
class PartLoader {
 public:
  PartLoader(const Run& run, blob::Stock& stock, const wire::Split& split = {});

  // The machine must have been given these before load(), unless it is an annex.
  [[nodiscard]] const Files& files() const { return files_; }
  // Only the first call counts.
  void survey(bool spills);
  LoadedPart load(graph::CrossingsJoiner& joiner, Time now);

 private:
  const Run& run_;
  blob::Stock& stock_;
  wire::Split split_;
  blob::Input in_;
  Files files_;
  std::string_view board_;
  std::string_view log_;
  std::string_view experience_;
  std::string_view entries_;
  std::string_view arrays_;
  std::string_view strings_;
  std::string_view work_;
  std::string_view crossings_;
  std::optional<HeapLoader> heap_;
};

}  // namespace lazuli::snapshot
