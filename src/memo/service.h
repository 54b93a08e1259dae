// The primitives of Control.Parallel.Memo, for one job on one node. Thread-safe under heap access, but for
// the calls that say that they need a pause.
//
// Note [Memo tables]
// A finished entry is bytes, outside the heap. One that is under way is an ordinary thunk, to which its mark
// leads. So whoever else needs it waits for a blackhole, and urgency, failures, <<loop>> and garbage are what
// they are for any thunk.
//
//   MemoFind    gives the value, or else a *ticket*: the table's name and number, and the key's digest
//   MemoBegin   takes a ticket and a thunk, and gives what to enter: that thunk, or one that was first
//   MemoStore   takes the ticket and the value
//
// A key or a value is an Int, or a finished draft of Lazuli.Flat. Any of these calls may find that the table
// or the mark has gone, as on a full node or after a restore.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "heap/heap.h"
#include "memo/memo_table.h"
#include "memo/open_entries.h"
#include "memo/recursions.h"

namespace lazuli::memo {

class Service : private heap::Roots {
 public:
  using TablePointer = std::shared_ptr<MemoTable>;
  struct Counts {
    uint64_t made = 0;
    uint64_t dropped = 0;
  };

  // `seed` must differ between the nodes and the runs of a job. `is_spoilt` says whether a thunk has failed
  // for a reason that is not the program's. The disk may be null.
  Service(heap::Heap& heap, Disk* disk, uint64_t seed, std::function<bool(Value)> is_spoilt);
  ~Service() override;

  Value open();
  Value find(Value name, Value key);
  Value begin(uint32_t task, Value ticket, Value thunk);
  void store(uint32_t task, Value ticket, Value value);
  // Whether the job demands the task that this evaluator is about to run. At first it does.
  void set_needed(bool is_needed) { desks_[heap::this_evaluator()].is_needed = is_needed; }

  // For the names of new tables: no two of a node's runs start at one time. Not while any task runs.
  void set_origin(std::string node, Time start) {
    node_ = std::move(node);
    start_ = start;
  }
  // The tables from elsewhere that tasks have used since the last call. They are shared. It needs no access.
  std::vector<TablePointer> take_newcomers();
  [[nodiscard]] bool has_newcomers() const { return has_newcomers_; }
  // A table that is shared stays, though nothing here holds it. The second needs a pause.
  TablePointer share(std::string_view name);
  void unshare(MemoTable& table);

  // The values of expensive entries, of any table, that this node keeps as their keys' owner.
  void own(Digest key, std::string_view value);
  [[nodiscard]] std::string_view owned(Digest key) const { return owned_.find(key).value; }
  // These five need a pause. The second gives null if there is none. The third drops some entries, and
  // returns false if too few are left. The fourth is for a run that would otherwise end for memory, which
  // `eval` would not: it drops every table, with its marks. Each is made again when it is next used.
  OpenEntries& open_entries() { return open_; }
  OpenEntry* open_entry(uint64_t table, Digest key);
  bool shed();
  void drop_tables();
  [[nodiscard]] Counts counts() const;
  // These two are for snapshots, and need a pause. The second gives the table to load those shards into.
  [[nodiscard]] std::vector<const MemoTable*> tables() const;
  TablePointer restore(Value name, WriteOnceTable::ShardSet shards);
  // For a task from a snapshot. Not while any task runs.
  void note_restored(uint32_t task) { recursions_.note_unseen_calls(task); }

  // In a collection: the entries under way that it has not kept so far can no longer be found.
  void forget_unreached(const heap::Collector& collector);

  // What an entry's thunk would give.
  Value value_of(std::string_view bytes);
  [[nodiscard]] size_t bytes() const { return budget_.bytes; }

 private:
  struct Recent {
    Value name;
    TablePointer table;
  };
  struct alignas(128) Desk {
    std::array<Recent, 8> recent;  // By the table's number, until the next collection.
    uint64_t made = 0;
    bool is_needed = true;
    uint64_t hits = 0;  // These three are for kAudit.
    uint64_t audits = 0;
    Digest audited;
  };

  void sweep(heap::Collector& collector) override;

  // From its archive. Empty if it is not there.
  std::string bring_back(MemoTable& table, Digest key);
  [[nodiscard]] WriteOnceTable::Source source() const;
  void end_step(Recursion& recursion, MemoTable& table, Digest key, std::string_view value);
  bool should_audit(Digest key, bool is_news);
  Recent& recent(uint64_t number);
  // It is made again if it has gone.
  MemoTable& table_of(Value name);
  // These two give null if it has gone, and cannot be made again.
  MemoTable* table_for(Value ticket);
  MemoTable* table_numbered(uint64_t number);
  TablePointer table_named(Value name);
  // These five are called under the mutex.
  TablePointer add(std::string_view name);
  void remove(MemoTable& table);
  void hold(MemoTable& table, Value name);
  void begin_sharing(MemoTable& table);
  void announce(const TablePointer& table);

  void sweep_tables(const heap::Collector& collector);
  void thin_to(size_t bytes);
  void tend_archive(MemoTable& table);

  heap::Heap& heap_;
  Disk* const disk_;
  const uint64_t seed_;
  const std::function<bool(Value)> is_spoilt_;
  std::string node_;
  Time start_{};
  alignas(128) Budget budget_;
  WriteOnceTable owned_{budget_, WriteOnceTable::Marks::kOwn, seed_};
  std::vector<Desk> desks_;
  OpenEntries open_;
  Recursions recursions_;
  uint64_t dropped_ = 0;
  size_t bytes_after_major_ = 0;
  size_t bytes_after_tidying_ = 0;

  alignas(128) std::mutex mutex_;  // For all that follows.
  uint64_t tables_made_ = 0;
  absl::btree_map<uint64_t, TablePointer> tables_;
  std::vector<MemoTable*> young_;  // Those with a young holder.
  std::vector<TablePointer> newcomers_;
  std::atomic<bool> has_newcomers_ = false;
};

}  // namespace lazuli::memo
