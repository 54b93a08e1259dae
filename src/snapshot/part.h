// One node's part of a snapshot: its heap, its tasks and sparks, and what crosses to other parts. Both calls
// need the evaluators stopped.
//
// A part is its fingerprint, what its node has measured, its memo entries, its shared arrays, its strings of
// stored data, the work that was under way, the crossings, and then the heap.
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

// Its two steps are those of HeapLoader, but that an annex collects by itself.
class PartLoader {
 public:
  PartLoader(const Run& run, blob::Stock& stock, bool spills, const wire::Split& split = {});

  LoadedPart load(graph::CrossingsJoiner& joiner, Time now);

 private:
  const Run& run_;
  blob::Stock& stock_;
  wire::Split split_;
  blob::Input in_;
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
