// One replica's copy of the records, with their checksums checked. One thread.
//
// Note [Lives]
// A life is a span in which a replica forgets nothing. One begins at each start, because the disk may be old
// or empty, and whenever damage is found, because the damaged record is dropped. So damage is mended as a
// restart is: by merging from the peers.
//
// The disk lists where in its log each life began. A peer's cursor names lives, so when a disk has gone back
// and its positions are used again, the cursor falls back to the history that the two still share.
//
// Every read throws StoreError (kUnavailable) if the disk fails it.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "store/encoding.h"
#include "store/limits.h"
#include "store/protocol.pb.h"
#include "store/records/disk.h"
#include "store/records/record.h"
#include "store/records/rule.h"
#include "store/rpc/executor.h"

namespace lazuli::store {

inline constexpr std::string_view kFullMessage = "the replicas' disks are full: delete old jobs";

// Returns whether that changed it.
bool move_cursor(Cursor& cursor, const LogPosition& reached);

class Ledger {
 public:
  static constexpr size_t kEveryRecord = size_t{1} << 40;

  // `on_stored` is called for each record that has been synced, even if it lost to one already there.
  Ledger(Disk& disk, Executor& executor, std::mt19937_64& random, Rule broken,
         std::function<void(const Record&)> on_stored);

  [[nodiscard]] uint64_t life() const { return life_; }
  // Damage has been found and is still on the disk, so merging must wait.
  [[nodiscard]] bool mending() const { return mending_; }
  [[nodiscard]] uint64_t damage_count() const { return damage_count_; }
  [[nodiscard]] uint64_t free_bytes() const { return disk_.free_bytes(); }
  [[nodiscard]] bool nearly_full() const { return free_bytes() < kReserveBytes; }
  [[nodiscard]] Room room() const;

  std::optional<Record> get(const std::string& key);
  template <typename Message>
  std::optional<Message> get_as(const std::string& key) {
    const std::optional<Record> record = get(key);
    if (!record) return std::nullopt;
    return decode<Message>(record->value());
  }
  std::optional<Record> summary(const std::string& key);
  bool has(Kind kind, const Hash& folder) { return summary(key_of(kind, folder)).has_value(); }
  // Summaries, by key.
  std::vector<Record> scan(const std::string& prefix, const std::string& after_key = {},
                           size_t limit = kEveryRecord);
  // Summaries, in the order that they were stored in this life or found at its start.
  std::vector<Record> log(uint64_t after_position, size_t limit);
  // Whether storing the record, which may be a summary, would change anything.
  bool lacks(const Record& record);

  // Returns once they are synced, in the life that it was called in. Throws StoreError (kUnavailable), also
  // if there is no room for one.
  Task<> store(std::vector<Record> records);

  // For a peer: a page of the log after its cursor.
  Reply log_after(const Cursor& cursor);
  // Whether some peer is known to have merged the record.
  bool is_shared(const std::string& key) {
    const std::optional<Record> record = summary(key);
    return record && record->position() <= shared_position_;
  }
  [[nodiscard]] const Cursor& cursor(size_t replica) const { return cursors_.at(replica); }
  // Everything in a peer's log up to there has been stored here.
  void advance(size_t replica, const LogPosition& reached);

 private:
  template <typename Read>
  auto reading(const Read& read);
  void write(Disk::Change change, std::function<void(bool)> done);
  void begin_life();
  void start_over(std::string_view reason);
  Task<> drop(std::string key, uint64_t life);
  Task<> scrub_forever();
  Task<> scrub();

  Disk& disk_;
  Executor& executor_;
  std::mt19937_64& random_;
  const Rule broken_;
  const std::function<void(const Record&)> on_stored_;

  uint64_t life_ = 0;
  bool mending_ = false;
  uint64_t damage_count_ = 0;
  size_t unsynced_bytes_ = 0;
  uint64_t shared_position_ = 0;
  std::array<Cursor, kReplicas> cursors_;
};

}  // namespace lazuli::store
