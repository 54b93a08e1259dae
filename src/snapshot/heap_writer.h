// Writes what some roots reach in a stopped machine: objects, the tasks that are evaluating its blackholes,
// and the mutable state that may yet be used. It changes nothing in the heap. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "machine/machine.h"
#include "snapshot/stream.h"

namespace lazuli::snapshot {

class HeapWriter {
 public:
  // Gives a value that means the same as a Remote, or the Remote itself if it is to be numbered.
  using Replace = std::function<Value(Value remote)>;

  HeapWriter(machine::Machine& machine, Replace replace);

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

  // After the last trace(). Returns the bytes that the objects and stacks take in memory.
  size_t write(Output& out);

 private:
  static constexpr size_t kGranuleWords = 2048;
  static constexpr size_t kLargeWords = 1024;

  struct Slab {
    const uint64_t* start = nullptr;
    uint64_t number = 0;
    size_t words = 0;
    // A bit for each live word of the granule, and how many come before each 64. A large object has none.
    std::array<uint64_t, kGranuleWords / 64> marks{};
    std::array<uint16_t, kGranuleWords / 64> marks_before{};
    bool is_large = false;
  };

  [[nodiscard]] Value settle(Value value) const;
  void push(Value value);
  void visit(Value value);
  // Returns false if it was marked already.
  bool mark(const uint64_t* object, size_t words);
  Slab& add_slab(const uint64_t* start);
  bool keep_used_cells();

  // Nothing unless it has been traced. The second throws Error then.
  [[nodiscard]] std::optional<uint64_t> find(Value value) const;
  [[nodiscard]] uint64_t encode(Value value) const;
  void write_tasks(ByteWriter& out);
  void write_slab(const Slab& slab, Output& out);
  void write_object(const uint64_t* object, Output& out);
  void put(uint64_t word, Output& out);
  void flush(Output& out);

  machine::Machine& machine_;
  Replace replace_;
  std::vector<std::pair<Value, bool>> values_;  // And whether each is kept.
  std::vector<Value> pending_;

  std::deque<Slab> slabs_;
  absl::flat_hash_map<const uint64_t*, Slab*> granules_;
  absl::flat_hash_map<const uint64_t*, Slab*> large_;
  mutable absl::flat_hash_map<uint64_t, Value> replaced_;
  absl::flat_hash_map<uint64_t, uint64_t> remote_numbers_;
  std::vector<Value> remotes_;
  std::map<machine::TaskId, machine::SavedTask> tasks_;
  machine::Cells::Saved cells_;
  std::vector<machine::Cells::Entry> used_cells_;
  std::vector<uint64_t> buffer_;
};

}  // namespace lazuli::snapshot
