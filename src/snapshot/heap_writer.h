// Writes what some roots reach in a stopped machine: objects, the tasks that are evaluating its blackholes,
// and the mutable state that may yet be used. It changes nothing in the heap. It is for one thread, and
// starts others of its own if the heap is large.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "blob/stream.h"
#include "machine/machine.h"
#include "snapshot/intact_tracts.h"
#include "snapshot/slabs.h"

namespace lazuli::snapshot {

class HeapWriter {
 public:
  // Gives a value that means the same as a Remote, or the Remote itself if it is to be numbered.
  using Replace = std::function<Value(Value remote)>;

  // It brings the recollection up to date, but for its catalogue.
  HeapWriter(machine::Machine& machine, Replace replace, Recollection& last, size_t threads);

  // Both give an index into LoadedHeap::values. What is only mentioned becomes an immediate, unless something
  // that is kept reaches it.
  uint64_t keep(Value value);
  uint64_t mention(Value value);
  void keep_task(machine::TaskId id);

  // Finds all that has been kept reaches. Throws Error if that cannot be written.
  void trace();
  // Those that have been found, by number.
  [[nodiscard]] std::span<const Value> remotes() const { return remotes_; }
  [[nodiscard]] bool has_task(machine::TaskId id) const { return tasks_.contains(id); }
  [[nodiscard]] bool has(Value value) const;
  // The strings of stored data that have been found, which are not written. By their bits, with their files.
  [[nodiscard]] const std::map<uint64_t, uint64_t>& files() const { return files_; }
  // Whether it has found a value that has failed as lost.
  [[nodiscard]] bool has_loss() const { return has_loss_; }

  // After the last trace(). It finishes the output, to which `more` may first add blobs. Returns the bytes
  // that the objects and stacks take in memory.
  size_t write(blob::Output& out, absl::FunctionRef<void()> more = [] {});
  // After that: what its lots weigh beyond those.
  [[nodiscard]] size_t spilled_bytes() const { return spilled_bytes_; }

 private:
  [[nodiscard]] Value settle(Value value) const;
  void push(Value value);
  // For a Remote, a blackhole, a failure or a long string.
  void visit(Value value);
  void visit_string(Value string);
  bool keep_used_cells();

  // Nothing unless it has been traced. The second throws Error then.
  [[nodiscard]] std::optional<uint64_t> find(Value value) const;
  [[nodiscard]] uint64_t encode(Value value) const;
  void write_tasks(ByteWriter& out);
  void write_index(blob::Output& out, std::span<const SlabSize> sizes);
  // These two return the number of their first blob.
  size_t write_frames(blob::Output& out, std::span<const FramePlan> frames);
  size_t write_lots(blob::Output& out);
  blob::Output::Filled fill_small(const Tract& tract, uint64_t* buffer);
  blob::Output::Filled fill_large(const FramePlan& frame, uint64_t* buffer) const;
  // Returns where it has got to.
  uint64_t* write_small(const Slab& slab, uint64_t* first, Outlook& outlook) const;

  machine::Machine& machine_;
  Replace replace_;
  size_t threads_;
  std::vector<std::pair<Value, bool>> values_;  // And whether each is kept.
  std::vector<Value> pending_;

  Recollection& last_;
  IntactTracts intact_;
  Slabs slabs_;
  std::vector<std::optional<PlainTract>> plain_;  // By number.
  absl::flat_hash_map<uint64_t, Value> replaced_;
  absl::flat_hash_map<uint64_t, uint64_t> remote_numbers_;
  std::vector<Value> remotes_;
  std::map<uint64_t, uint64_t> files_;
  bool has_loss_ = false;
  size_t spilled_bytes_ = 0;
  std::vector<uint64_t> lots_;  // Of the cellar, by number.
  std::map<machine::TaskId, machine::SavedTask> tasks_;
  machine::Cells::Saved cells_;
  std::vector<machine::Cells::Entry> used_cells_;
};

}  // namespace lazuli::snapshot
