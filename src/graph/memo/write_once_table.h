// One node's copy of a table from digests to bytes. It holds no object of the heap. Thread-safe.
//
// Note [Write-once tables]
// Every node of a run keeps its own copy, and pushes what it adds to the others: see entry_exchange.h. Equal
// keys mean equal values, so it does not matter whose entry comes first. An entry is a hint: it may come
// late, or never, or be dropped, and whoever misses it computes it again.
//
// A node that has been at work on an entry for a while *claims* it. Others may wait for the value, until the
// claim lapses.
//
//   absent --claim--> claimed --value--> done
//     ^ '----------------|-----value------^
//     '--withdrawn, or lapses
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/spin_lock.h"
#include "base/time.h"
#include "graph/memo/digest.h"

namespace lazuli::graph {

// Changes to a table, as they travel.
class EntryBatch {
 public:
  // The value is not empty.
  void add(Digest key, std::string_view value);
  void claim(Digest key);
  void withdraw(Digest key);

  [[nodiscard]] std::string_view view() const { return out_.view(); }
  void clear() { out_.clear(); }

 private:
  ByteWriter out_;
};

class WriteOnceTable {
 public:
  struct Found {
    bool has_value = false;
    Time claimed_until{};
  };
  static constexpr size_t kShards = 64;

  explicit WriteOnceTable(size_t limit_bytes) : shard_limit_bytes_(limit_bytes / kShards) {}

  // Sets `value` if there is one.
  Found find(Digest key, std::string& value);
  // Applies an EntryBatch, and returns how many changes it had. Its claims last until the given time. Throws
  // Error on malformed input.
  size_t file(std::string_view batch, Time claimed_until);
  // Adds one shard's values to the batch.
  void copy_shard(size_t shard, EntryBatch& batch);
  void clear();
  [[nodiscard]] size_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  // The low byte is the length of a value in the other seven, or else one of these.
  using Slot = uint64_t;
  enum Form : uint8_t {
    kOffset = 8,  // Of a sized value in Shard::values.
    kClaim,       // When it lapses, in microseconds.
  };

  struct alignas(64) Shard {
    SpinLock lock;
    absl::flat_hash_map<Digest, Slot, Digest::Hash> slots;
    ByteWriter values;
    size_t bytes = 0;
  };

  Shard& shard_of(Digest key) { return (*shards_)[(key.high >> 32) % kShards]; }
  static std::string_view value_in(const Shard& shard, const Slot& slot);
  void apply(Shard& shard, Digest key, uint64_t change, std::string_view value, Time claimed_until);
  void empty(Shard& shard);

  const size_t shard_limit_bytes_;
  std::unique_ptr<std::array<Shard, kShards>> shards_ = std::make_unique<std::array<Shard, kShards>>();
  std::atomic<size_t> bytes_ = 0;
};

}  // namespace lazuli::graph
