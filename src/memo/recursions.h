// Finds the calls of memoised functions that dropped entries have made repeat themselves.
//
// Note [Recursions that do not fit]
// A table that is only a cache pays for a dropped entry with one evaluation. In a recursion, that evaluation
// misses other dropped entries in turn, and the time is exponential. With room, one outermost call would make
// no entry twice. So once needed entries have been dropped, each such call that is under way counts its
// *repetition*: the evaluations that had a miss of their own, for each different key that it has made.
// Once that is over 2, what it makes also goes to the table's Archive, if the job has a disk.
//
// Calls are found by their OpenEntries, which neither a snapshot nor a dropped table keeps. A task that may
// have lost some is taken to be within one more call than is seen. If it is not, that costs only writes.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <utility>

#include "memo/open_entries.h"

namespace lazuli::memo {

// One task's outermost call of one table. Only that task uses it, outside a pause.
class Recursion {
 public:
  void enter() {
    ++depth_;
    has_missed_ = false;
  }
  // The innermost entry has ended.
  void leave(Digest key, bool counts);

  [[nodiscard]] bool needs_disk() const { return needs_disk_; }

 private:
  friend class Recursions;

  static constexpr double kRepetitionForDisk = 2;
  static constexpr size_t kSampledKeys = 256;  // The estimate errs by about 6%.

  [[nodiscard]] double repetition() const;

  size_t depth_ = 0;
  bool has_missed_ = false;  // Of the innermost entry.
  bool needs_disk_ = false;
  uint64_t evaluations_ = 0;
  absl::btree_set<uint64_t> least_keys_;  // The more keys there are, the smaller these.
};

class Recursions {
 public:
  // Null unless that call is being watched.
  Recursion* find(uint32_t task, uint64_t table) {
    const auto found = all_.empty() ? all_.end() : all_.find({task, table});
    return found == all_.end() || found->second.depth_ == 0 ? nullptr : &found->second;
  }
  // Watches the calls that are under way now, until they end. It needs a pause.
  void watch(const OpenEntries& open, absl::FunctionRef<bool(uint64_t table)> exists);
  // These two need one too. The second is for entries that are about to be dropped.
  void note_unseen_calls(uint32_t task) { have_unseen_calls_.insert(task); }
  void lose_sight_of(const OpenEntries& open);

 private:
  absl::flat_hash_set<uint32_t> have_unseen_calls_;  // Tasks. Later ones with the same ids pass for them.
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, Recursion> all_;
};

}  // namespace lazuli::memo
