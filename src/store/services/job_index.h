// A few facts about each job that this replica holds, in memory, so that lists and sums read no disk. It
// follows the replica's log in the background, and is made again in each life. One thread.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "store/services/key_index.h"

namespace lazuli::store {

// The error of a row that was cancelled by itself. Any other cancelled row went with its sweep.
inline constexpr std::string_view kCancelledAloneMessage = "it was cancelled apart from its sweep";

inline JobState state_of(Outcome::Kind kind) {
  if (kind == Outcome::SAVED) return SAVED;
  return kind == Outcome::CANCELLED ? CANCELLED : FAILED;
}

class JobIndex {
 public:
  // The sums over a sweep's rows that have outcomes of their own.
  struct Tally {
    struct Row {
      float cpu_seconds = 0;
      uint8_t kind = Outcome::NONE;
      bool was_saved = false;  // Its result is the same each time, and counts once.
      bool was_cancelled_alone = false;
    };
    std::vector<Row> rows;
    std::array<uint32_t, kRanksInRound> by_kind{};
    uint32_t cancelled_alone = 0;
    uint64_t result_bytes = 0;
  };
  struct Entry {
    // Nothing while it is unfinished.
    [[nodiscard]] std::optional<JobState> final_state() const;
    // Of a sweep, without the rows that run.
    [[nodiscard]] RowCounts row_counts() const;

    const std::string* user = nullptr;  // Null until its record has come.
    std::string label;
    uint64_t submitted_unix_ms = 0;
    Outcome::Kind outcome = Outcome::NONE;
    uint32_t rows = 0;
    double cpu_seconds = 0;  // In its outcome, or its rows'.
    std::unique_ptr<Tally> tally;
    bool is_deleted = false;
  };
  using Place = std::pair<uint64_t, Hash>;
  static constexpr Place kAfterAll{UINT64_MAX, {}};

  JobIndex(Executor& executor, Ledger& ledger, Quorum& quorum);

  // Has the log read soon.
  void on_stored() { resting_.set(true); }
  // Once it has returned, and until the caller next waits, the rest show all that the ledger holds. Throws
  // StoreError.
  Task<> update();

  // Null unless it has the job's record.
  [[nodiscard]] const Entry* find(const Hash& id) const;
  // From the newest job that was submitted before that place, for as long as `visit` returns true.
  void visit_before(const Place& place, const std::function<bool(const Place&, const Entry&)>& visit) const;
  KeyIndex& keys() { return keys_; }
  // Of the jobs that have been deleted.
  [[nodiscard]] const std::map<std::string, Usage::Account>& users() const { return users_; }

 private:
  Task<> follow();
  // Returns whether more may follow.
  bool read_page();
  void note(const Record& summary);
  static void note_row(Entry& sweep, uint32_t number, const Outcome& outcome);

  Executor& executor_;
  Ledger& ledger_;
  KeyIndex keys_;
  Future<bool> resting_;
  uint64_t life_ = 0;
  uint64_t position_ = 0;
  absl::flat_hash_map<Hash, Entry> entries_;
  absl::btree_set<Place> by_time_;
  std::map<std::string, Usage::Account> users_;
};

}  // namespace lazuli::store
