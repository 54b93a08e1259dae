// Writes values that are evaluated throughout as bytes that need no packet around them, and reads them.
// Thread-safe under heap access.
//
// Note [Parts]
// A value is spelt out as a tree, but entries often share most of their data: a best parse points to those of
// its halves. So each subtree that takes more than a few dozen bytes is a *part*: an entry of its own, whose
// key is the digest of its bytes. A node remembers which of its objects are parts. It writes each once, and
// reads each once, so values share on every node what they shared where they were made.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/spin_lock.h"
#include "graph/hints/entries/object_names.h"
#include "heap/heap.h"
#include "memo/write_once_table.h"

namespace lazuli::graph {

using memo::EntryBatch;
using memo::WriteOnceTable;

// No value begins with this byte, or a higher one.
inline constexpr uint8_t kFirstFreeForm = 6;
inline constexpr int64_t kMostSmallWords = 2048;

// Whether a value may have such an object in it: a constructor, an array or bytes.
inline bool is_data(Value object) { return object.is_evaluated() && object.kind() != Kind::Function; }

// These three are for values without parts. The second returns false, having written nothing, if the value is
// not small. The third throws Error on malformed input.
bool is_small_value(Value value, int64_t most_words);
bool write_small_value(ByteWriter& out, Value value, int64_t most_words);
Value read_small_value(ByteReader& in, heap::Heap& heap);

class EntryValues : private heap::Roots {
 public:
  EntryValues(heap::Heap& heap, WriteOnceTable& table);
  ~EntryValues() override;

  // Adds the entry to the batch, after its new parts. Returns false if the value has more than so many words
  // outside known parts, or any that is not data.
  bool write(Digest key, Value value, int64_t most_words, EntryBatch& batch);
  // Gives nothing if a part is missing from the table. Throws Error on malformed input.
  std::optional<Value> read(std::string_view bytes);
  // These two need a pause.
  void forget_parts();
  [[nodiscard]] size_t bytes() const { return 2 * names_.bytes(); }
  // In a collection: the parts that it has not kept so far will be read anew.
  void forget_unreached(const heap::Collector& collector);

 private:
  class Writer;

  void add_part(Value object, Digest name);
  void sweep(heap::Collector& collector) override;

  heap::Heap& heap_;
  WriteOnceTable& table_;
  SpinLock lock_;  // For the next two.
  ObjectNames names_{heap_};
  absl::flat_hash_map<Digest, Value, Digest::Hash> parts_;  // Each is in names_.
};

}  // namespace lazuli::graph
