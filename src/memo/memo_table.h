// What one node has of the table of one evaluation of `memo`.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/spin_lock.h"
#include "code/object.h"
#include "memo/archive.h"
#include "memo/write_once_table.h"

namespace lazuli::memo {

// A table's *name* is its digest, and then the node that made it. The memoised function holds that as Bytes.
// The digest is part of every key. So its first word, the table's *number*, only says where entries are kept:
// two tables of one number would share their room, and no entry.
inline Digest digest_in(std::string_view name) {
  ByteReader in(name);
  return Digest::read(in);
}
inline uint64_t number_in(std::string_view name) { return digest_in(name).low; }
inline std::string_view maker_in(std::string_view name) { return name.substr(sizeof(Digest)); }

struct MemoTable {
  // What one evaluator has done since the loop last looked.
  struct alignas(128) Outbox {
    SpinLock lock;  // For the next two.
    EntryBatch batch;
    uint64_t made = 0;
    std::atomic<uint64_t> news_read = 0;
  };

  MemoTable(std::string_view name, Budget& budget, uint64_t salt)
      : name(name), entries(budget, WriteOnceTable::Marks::kOwn, salt) {}

  const std::string name;
  const uint64_t number = number_in(name);
  std::atomic<bool> is_shared = false;  // Other nodes have the table too. It then has an Outbox for each.
  std::atomic<bool> is_held = false;    // The function may be alive on this node.
  std::vector<Outbox> outboxes;
  WriteOnceTable entries;            // A mark is the address of an OpenEntry.
  std::unique_ptr<Archive> archive;  // Set in a pause. See Note [Recursions that do not fit].
  std::atomic<bool> wants_archive = false;

  // These two are the loop's. See Note [Saved memo entries].
  WriteOnceTable::ShardSet shards_to_save = ~WriteOnceTable::ShardSet();
  WriteOnceTable::ShardSet restored_shards;

  // These two are the Service's.
  absl::InlinedVector<Value, 1> holders;  // Weak. Some of the objects that have its name.
  bool is_listed = false;
};

}  // namespace lazuli::memo
