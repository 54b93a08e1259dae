// The entries of memo tables that a part keeps. All calls need the evaluators stopped.
//
// Note [Saved memo entries]
// Every node of a group has most entries of a table. So once tables are large, the nodes divide the table's
// shards among them, and each saves only its own. A host pushes the shards that it has loaded to the others,
// while the tasks already run. Until it has, it saves those too. A node whose shards come to too much prefers
// the entries that it has looked up. Whatever is left out is computed again if it is needed.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "memo/memo_table.h"
#include "snapshot/heap_loader.h"
#include "snapshot/heap_writer.h"

namespace lazuli::snapshot {

class MemoWriter {
 public:
  // Once the heap has been traced.
  MemoWriter(machine::Machine& machine, HeapWriter& heap, bool is_restored);

  [[nodiscard]] std::string_view index() const { return index_.view(); }
  // After the heap's blobs. It must last until the output is finished.
  void write_blobs(blob::Output& out) const;
  // These two are as in policy::MemoEntries, but that the first is of what it saves.
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] size_t group_bytes() const { return group_bytes_; }

 private:
  struct Piece {
    const memo::MemoTable* table;
    size_t table_number;  // In the index.
    memo::WriteOnceTable::Stretch stretch;
    size_t most_bytes = SIZE_MAX;
  };

  [[nodiscard]] blob::Words fill(size_t blob, blob::Scratch<uint64_t>& buffer) const;

  ByteWriter index_;
  std::vector<std::vector<Piece>> blobs_;
  size_t bytes_ = 0;
  size_t group_bytes_ = 0;
};

// After the heap's blobs have been read. Throws Error on malformed bytes.
void load_memo_entries(machine::Machine& machine, std::string_view index, const LoadedHeap& heap,
                       blob::Input& in);

}  // namespace lazuli::snapshot
