// Which byte strings are whole files of stored data, and how to read each again. Thread-safe under heap
// access.
//
// Note [Stored data]
// Every node can read a job's stored data, mostly from its own disk. So such a string is never sent: its
// *recipe* is, the thunk with which the library reads it, and a node has one string or one thunk for each
// recipe. The thunk is like any other, and names its file by a number in the job's spec, so it can reach
// nothing that the job was not given. All of this is a hint: a string that is not found here is just sent.
//
//   recipe --value_of()--> thunk --a task reads the file, note()--> string --evict()--> thunk
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/descriptor.h"
#include "code/object.h"
#include "heap/heap.h"

namespace lazuli::machine {

class StoredData : private heap::Roots {
 public:
  // Less is as quick to send as to read.
  static constexpr size_t kLeastBytes = size_t{1} << 20;

  // A thunk whose one variable is the number of a file's first InputPiece.
  struct Recipe {
    Header header;
    uint64_t variable = 0;

    [[nodiscard]] bool is_valid() const;
  };
  struct Item {
    Recipe recipe;
    bool is_own = false;  // The node's program has read the file itself.
  };

  // The files from that number on are stored data.
  StoredData(heap::Heap& heap, uint64_t first_file);
  StoredData(const StoredData&) = delete;
  StoredData& operator=(const StoredData&) = delete;
  ~StoredData() override;

  // The primitive NoteFile. Nobody else can reach `thunk`, which would give these bytes again.
  void note(Value bytes, Value thunk);
  // For such a string, or the thunk that is to read it. The value is no link and no immediate.
  [[nodiscard]] std::optional<Recipe> recipe_of(Value value) const {
    return is_empty_.load(std::memory_order_acquire) ? std::nullopt : find(value);
  }
  // For a valid recipe from another node.
  Value value_of(Recipe recipe);

  // The node's answer about a file, numbered as in InputPiece: see Note [Copies of stored data]. The
  // descriptor is not valid if it has no copy. It needs no access to the heap.
  void give(uint64_t file, uint64_t size_bytes, Descriptor copy);
  // Whether whole() would give something.
  [[nodiscard]] bool has_answer(uint64_t file) const;
  // The one string that maps the file's copy, or an empty one if there is no copy. Nothing if the node must
  // be asked first. Throws OutOfMemory.
  std::optional<Value> whole(uint64_t file);
  // Those strings, by their files. With the evaluators stopped.
  [[nodiscard]] const std::map<uint64_t, Value>& mapped() const { return mapped_; }
  // Of all those. It needs no access to the heap.
  [[nodiscard]] uint64_t mapped_bytes() const { return mapped_bytes_; }

  // These two are for snapshots, with the evaluators stopped. The first is in an order that a simulation can
  // repeat. The second ignores a string that was spilled as it loaded.
  [[nodiscard]] std::vector<std::pair<Value, Item>> strings() const;
  void restore(Value string, Item item);

  // These two are for a full node, under Exclusive. The first lets the strings that its program has read
  // itself be spilled. The second turns the others into thunks, with a major collection if there are any.
  void forget_own();
  void evict();

 private:
  using Key = std::pair<uint64_t, uint64_t>;

  struct Answer {
    uint64_t size_bytes = 0;
    Descriptor copy;
  };

  static Key key_of(Recipe recipe) { return {recipe.header.bits, recipe.variable}; }
  [[nodiscard]] std::optional<Recipe> find(Value value) const;
  Value make_thunk(Recipe recipe);
  void add(Value value, Item item);
  void sweep(heap::Collector& collector) override;

  heap::Heap& heap_;
  uint64_t first_file_;
  std::atomic<bool> is_empty_ = true;
  std::atomic<uint64_t> mapped_bytes_ = 0;
  mutable std::mutex mutex_;                   // For the rest.
  absl::flat_hash_map<uint64_t, Item> items_;  // By the bits of a value, which is held weakly.
  absl::flat_hash_map<Key, Value> latest_;     // One of those, unless all that were latest have died.
  std::map<uint64_t, Answer> answers_;         // These two are by file. The strings are held weakly.
  std::map<uint64_t, Value> mapped_;
  bool has_young_ = false;
};

}  // namespace lazuli::machine
