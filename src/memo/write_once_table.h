// One node's copy of a table from digests to bytes. It holds no object of the heap.
//
// Thread-safe under heap access. A lookup takes no lock and seldom writes, so it may still be reading slots
// that the table has outgrown. The calls that free memory therefore need a pause, or a collection.
//
// Note [Write-once tables]
// Every node of a run keeps its own copy, and pushes what it adds to the others: see
// graph/hints/entries/entry_exchange.h. Equal keys mean equal values, so it does not matter whose entry comes
// first. An entry is a hint: it may come late, or never, or be dropped, and whoever misses it computes it
// again.
//
// An entry is *needed* once work that the job demands has made it or found it. The others can be dropped
// first, so speculation takes no room from that work.
//
// An entry that is under way has a *mark*, which is a word. Only clear() drops marks.
//
//   absent --mark--> marked --value--> done
//     ^ '--------------|-----value------^
//     '---withdrawn----'
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <bitset>
#include <cstdint>
#include <forward_list>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/spin_lock.h"
#include "base/time.h"
#include "memo/digest.h"

namespace lazuli::memo {

// Changes to a table, as they travel.
class EntryBatch {
 public:
  // No longer value travels, and no longer batch is published.
  static constexpr size_t kMostBytes = size_t{8} << 20;

  // The value is not empty.
  void add(Digest key, std::string_view value);
  void claim(Digest key);
  void withdraw(Digest key);

  [[nodiscard]] std::string_view view() const { return out_.view(); }
  void clear() { out_.clear(); }

 private:
  ByteWriter out_;
};

// The memory of one table or several. Their owner thins them when it is spent.
struct Budget {
  std::atomic<size_t> limit_bytes = 0;
  std::atomic<size_t> bytes = 0;

  // Tables give way to the heap before the node counts as full.
  static size_t least_bytes(size_t node_bytes) { return node_bytes / 32; }
  static size_t bytes_beside(size_t live_bytes, size_t node_bytes) {
    const size_t room_bytes = node_bytes / 8 * 5;
    return std::clamp(room_bytes - std::min(room_bytes, live_bytes), least_bytes(node_bytes), node_bytes / 2);
  }

  [[nodiscard]] bool is_spent() const { return bytes > limit_bytes; }
  // What to thin them to.
  [[nodiscard]] size_t easy_bytes() const { return limit_bytes / 8 * 7; }
};

class WriteOnceTable {
  struct Slot;
  struct Shard;

 public:
  static constexpr size_t kShards = 64;
  using ShardSet = std::bitset<kShards>;

  enum class Marks : uint8_t {
    kClaims,  // Each is the Time at which another node's claim lapses.
    kOwn,     // No batch makes one or replaces one.
  };
  enum class Source : uint8_t { kSpeculation, kNeededWork, kBatch, kSnapshot };
  struct Found {
    std::string_view value;  // Empty if there is none. It lasts until the next pause or collection.
    bool is_marked = false;
    bool is_news = false;  // It came in a batch, and this is the first lookup since.
  };
  struct Filed {
    size_t changes = 0;
    size_t contested = 0;  // Claims, and values that this node had, or had begun.
  };

  // How far copy() has got.
  struct Cursor {
    ShardSet skipped;
    size_t shard = 0;
    size_t slot = 0;
  };
  // Some slots of one shard, and about what their values take in a batch.
  struct Stretch {
    size_t shard = 0;
    size_t first_slot = 0;
    size_t bytes = 0;
  };

  // Where a key's entry is or would be, under a lock.
  class Place {
   public:
    Place(WriteOnceTable& table, Digest key);

    [[nodiscard]] std::string_view value() const;
    [[nodiscard]] std::optional<uint64_t> mark() const;
    // These three leave a value as it is.
    void set_value(std::string_view value, Source source);
    void set_mark(uint64_t mark);
    void withdraw();

   private:
    void set(uint8_t form, uint64_t word);

    WriteOnceTable& table_;
    Digest key_;
    Shard* shard_ = nullptr;
    std::unique_lock<SpinLock> lock_;
    Slot* slot_ = nullptr;
  };

  // `salt` should differ between nodes, or one's entries would come to another in the order of its slots.
  WriteOnceTable(Budget& budget, Marks marks, uint64_t salt) : budget_(budget), marks_(marks), salt_(salt) {}
  ~WriteOnceTable() { clear(); }

  Found find(Digest key, bool is_needed = false) const;
  // Applies an EntryBatch, unless the budget is far overspent. Its claims last until the given time. Throws
  // Error on malformed input.
  Filed file(std::string_view batch, Time claimed_until, Source source = Source::kBatch);
  // Adds values to the batch until that has so many bytes, and returns whether any may be left. It leaves out
  // those that are too long to travel.
  bool copy(Cursor& cursor, size_t bytes, EntryBatch& batch);
  // These two are for one pause, in which any threads may call them. If the second must leave out some
  // values, it prefers those that find() has given.
  [[nodiscard]] std::vector<Stretch> stretches(ShardSet shards) const;
  void save(const Stretch& stretch, size_t most_bytes, EntryBatch& batch) const;
  [[nodiscard]] size_t shard_count() const { return shards_ == nullptr ? 1 : kShards; }
  [[nodiscard]] size_t bytes() const { return bytes_; }

  // These four need a pause. The first frees what the table has outgrown. The second drops about half of the
  // values of the next shard, as far as it may, and returns how many.
  void tidy();
  size_t thin(bool keeps_needed = false);
  bool may_have_unneeded();
  void clear();

 private:
  // A slot's state. From 1 to 8 it is the length of a value that is in the slot's word.
  enum Form : uint8_t {
    kEmpty = 0,
    kApart = 9,
    kMarked,
    kWithdrawn,
    kFormMask = 0x0f,
    kNews = 0x10,
    kNeeded = 0x20,
    kFound = 0x40
  };

  // All bytes, so that it has no padding.
  struct Slot {
    std::atomic<uint8_t> state;  // It is written last.
    std::array<char, sizeof(Digest)> key_bytes;
    std::array<char, sizeof(uint64_t)> word_bytes;

    [[nodiscard]] Digest key() const { return std::bit_cast<Digest>(key_bytes); }
    [[nodiscard]] uint8_t form() const { return state & kFormMask; }
    // Of kApart: the address of a 32-bit length, which the value follows.
    [[nodiscard]] uint64_t word() const { return std::bit_cast<uint64_t>(word_bytes); }
    void set_word(uint64_t word) { word_bytes = std::bit_cast<decltype(word_bytes)>(word); }
    [[nodiscard]] std::string_view value(uint8_t form) const;
  };
  // Its slots follow it. A key is in the first that is empty, from its own on.
  struct Block {
    size_t capacity;
    Block* outgrown;
    std::shared_ptr<char> page;  // If it has a part of one.

    [[nodiscard]] std::span<Slot> slots() { return {reinterpret_cast<Slot*>(this + 1), capacity}; }
  };
  struct Shard {
    std::atomic<Block*>* block = nullptr;
    SpinLock lock;
    bool may_have_unneeded = false;
    size_t used_slots = 0;
    size_t value_bytes = 0;
    std::forward_list<std::string> values;  // None grows beyond its first capacity.
  };
  // Lookups read only the blocks, so those lie apart from what is written.
  struct Shards {
    std::array<std::atomic<Block*>, kShards> blocks{};
    std::array<Shard, kShards> all;
  };

  [[nodiscard]] Block* block_for(Digest key) const;
  std::span<Shard> shards();
  [[nodiscard]] Slot* first_slot(Block& block, Digest key) const;
  [[nodiscard]] Slot& slot_for(Block& block, Digest key) const;
  Slot& copy_slot(const Slot& from, Block& block) const;
  void copy_entry(const Slot& from, Shard& shard, Block& block);
  Block* make_block(size_t capacity);
  void free_blocks(Block* first);
  void empty(Shard& shard);
  Block& make_room(Shard& shard, Digest key);
  void split();
  uint64_t put_apart(Shard& shard, std::string_view value);
  void count(ptrdiff_t bytes);

  Budget& budget_;
  const Marks marks_;
  const uint64_t salt_;
  // A table begins with one shard, since a program may have very many small ones.
  std::atomic<Shards*> shards_ = nullptr;
  std::atomic<Block*> first_block_ = nullptr;
  Shard first_{&first_block_};
  SpinLock page_lock_;          // For the next two.
  std::shared_ptr<char> page_;  // A huge one, from which blocks of middling size are cut.
  size_t page_used_bytes_ = 0;
  std::atomic<size_t> bytes_ = 0;
  std::atomic<bool> has_outgrown_ = false;
  uint64_t thinnings_ = 0;
};

}  // namespace lazuli::memo
