// One replica's copy of the records. Its catalog says what it holds, and the disk must bear that out: a
// record that is missing, older or fails its checksum is damage. One thread.
//
// Note [Lives]
// A life is a span in which a replica forgets nothing. One begins at each start, because the disk may be old
// or empty, and whenever damage is found. So damage is mended as a restart is: the disk is surveyed again,
// and contents are compared with the peers'. Nothing about earlier merges is kept on the disk, since nothing
// ties it to the records beside it, and a position in the log means something only in its own life.
//
// Note [Mending]
// Nothing is thrown away on a guess. What looks like damage is read again from a newly opened file. A row
// that still fails its checksum is erased. If the structure is broken, or the damage is still there after
// that, the file is set aside, and every record in it that passes its checksum is saved.
//
//                      surveyed, and nothing is set aside
//     --> closed ---------------------------------------------------------------> sound
//           | surveyed                    all was read                              ^
//           +-----------> salvaging ------------------------------------------------+
//                             | some reads failed          all was read at last,    |
//                             +--------------> patchy -----or both peers are merged-+
//
// A folder with records and no name is unnamed before it is sound or patchy: see kinship.h. Records that are
// saved from a file with no name have none either, and nothing else is stored beside them until they do.
// Damage leads from any state to closed. A step that fails, as on a full disk, is tried again for ever.
//
// Note [Graves]
// A commit needs room for every page that it touches, before it frees any, and each chunk may lie in a page
// of its own. So a tombstone's commit erases only a few chunks, as does each later one. Meanwhile the rest
// are in no catalog, and so are never read or copied. A survey finds those that a restart has left.
// So it is with the records of a sweep's rows.
// Erasing also keeps pace with the file's shrinking, which takes quadratic time if it falls far behind.
//
// Every read throws StoreError (kUnavailable) while it is closed or unnamed, or if the disk fails it.
#pragma once

#include <functional>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <vector>

#include "store/encoding.h"
#include "store/limits.h"
#include "store/protocol.pb.h"
#include "store/records/catalog.h"
#include "store/records/disk.h"
#include "store/records/record.h"
#include "store/records/rule.h"
#include "store/rpc/executor.h"
#include "store/store_error.h"

namespace lazuli::store {

class Ledger {
 public:
  static constexpr size_t kEveryRecord = size_t{1} << 40;

  enum class State : uint8_t { kClosed, kUnnamed, kSalvaging, kPatchy, kSound };

  // `on_stored` is called for each record that has been synced, even if it lost to one already there. Throws
  // DiskUnusable if the disk is another cluster's.
  Ledger(Disk& disk, const Hash& cluster, Executor& executor, std::mt19937_64& random, Rule broken,
         std::function<void(const Record&)> on_stored);

  [[nodiscard]] uint64_t life() const { return life_; }
  // Records up to this position were there when the life began, or were salvaged.
  [[nodiscard]] uint64_t found_position() const { return found_position_; }
  [[nodiscard]] State state() const { return state_; }
  // Every record has passed its checksum, and the disk's structure its check, since the start, and since
  // damage was last found.
  [[nodiscard]] bool is_checked() const { return is_checked_; }
  [[nodiscard]] uint64_t damage_count() const { return damage_count_; }
  [[nodiscard]] uint64_t free_bytes() const { return disk_.free_bytes(); }
  [[nodiscard]] uint64_t set_aside_bytes() const { return disk_.set_aside_bytes(); }
  [[nodiscard]] bool nearly_full() const { return free_bytes() < kReserveBytes; }
  [[nodiscard]] Room room() const;

  std::optional<Record> get(const std::string& key);
  // Those that it holds of them, all at one moment. One get() may learn of a deletion that the last had not.
  std::vector<Record> get_together(const std::vector<std::string>& keys);
  template <typename Message>
  std::optional<Message> get_as(const std::string& key) {
    const std::optional<Record> record = get(key);
    if (!record) return std::nullopt;
    return decode<Message>(record->value());
  }
  std::optional<Record> summary(const std::string& key) { return catalog().summary(key); }
  bool has(Kind kind, const Hash& folder) { return summary(key_of(kind, folder)).has_value(); }
  // These two heed a row's sweep. A sweep whose rows have all ended has no outcome for that: see Note [Rows].
  Outcome::Kind outcome_of(const Hash& job);
  bool has_ended(const Hash& job) { return outcome_of(job) != Outcome::NONE || summary(tombstone_key(job)); }
  bool is_held(const Hash& job) {
    const auto rank_in = [this](const Hash& folder) {
      return summary(key_of(Kind::kHold, folder)).value_or(Record()).rank();
    };
    return means_held(std::max(rank_in(job), rank_in(submission_of(job))));
  }
  // Summaries, by key.
  std::vector<Record> scan(const std::string& prefix, const std::string& after_key = {},
                           size_t limit = kEveryRecord) {
    return catalog().scan(prefix, after_key, limit);
  }
  // Summaries, in the order that they were stored in this life or found at its start.
  std::vector<Record> log(uint64_t after_position, size_t limit) {
    return catalog().log(after_position, limit);
  }
  const Hash& digest() { return catalog().digest(); }
  // Whether storing the record, which may be a summary, would change anything.
  bool lacks(const Record& record) { return is_key(record.key()) && is_news(catalog(), record); }

  // Returns once they are synced, in the life that it was called in. Throws StoreError (kUnavailable), also
  // if there is no room for one. Some of them may then have been stored.
  Task<> store(std::vector<Record> records);

  // For a peer: a page of the log after its cursor.
  Reply log_after(const Cursor& cursor);
  // Whether some peer is known to have merged the record.
  bool is_shared(const std::string& key) {
    const std::optional<Record> record = summary(key);
    return record && record->position() <= shared_position_;
  }

  // Summaries of those that no peer is known to have merged.
  std::vector<Record> unshared() { return log(shared_position_, kEveryRecord); }

  // These three are for kinship.h. The first works while it is unnamed, and not while some may be set aside.
  [[nodiscard]] const Catalog& contents() const;
  void take_name();
  // If its records were saved from a damaged file, sets them aside too, begins empty, and returns true.
  bool forgo_salvage();
  // Sets the file aside for good, and stays closed. The second says when that is done.
  void abandon();
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }

  // Without the format and the name. Every write takes it to the disk, once the folder has the name.
  [[nodiscard]] const DiskNote& note() const { return note_; }
  // That of its records. While the replica serves, it is the store's.
  [[nodiscard]] const Epoch& epoch() const { return note_.pedigree().epoch(); }
  Future<Disk::Result> set_note(DiskNote note);
  Future<Disk::Result> write_note();

  // These four are for Note [Epochs]. The third is empty until the disk shows that the folder is live. The
  // fourth makes it live, and goes to the disk with the next write.
  [[nodiscard]] bool is_live() const { return is_live_; }
  [[nodiscard]] bool is_bare() const { return !is_live_ && !note_.is_fresh(); }
  [[nodiscard]] bool is_copy() const { return is_bare() && was_copy_; }
  [[nodiscard]] const Pedigree& synced_pedigree() const { return synced_pedigree_; }
  void set_pedigree(Pedigree pedigree);

  // For when the replica may have forgotten something, though its disk is sound.
  void begin_life();
  // It holds all that both peers do.
  void on_merged();
  // Whether the note that says so is still on its way to the disk.
  [[nodiscard]] bool is_noting_merge() const { return merge_noted_ && !merge_noted_->ready(); }

 private:
  // In ledger.cc.
  void require_open() const;
  [[nodiscard]] const Catalog& catalog() const;
  template <typename Read>
  auto reading(const std::string& key, const Read& read);
  [[nodiscard]] bool is_sound(const std::optional<Record>& record, const std::string& key) const;
  void check_file();
  Task<> store_named_or_not(std::vector<Record> records);
  Future<Disk::Result> write(Disk::Change change, std::function<void()> on_synced = {});
  void add_grave(const Hash& folder);
  Task<> empty_graves();
  Task<> empty_grave(Hash folder);
  using Batch = std::shared_ptr<const std::vector<Record>>;
  Future<Disk::Result> write_part(const Batch& batch, std::span<const Record> part);

  // In ledger_mend.cc.
  void open_at_start();
  void on_damage(std::string_view reason);
  void close_and_mend();
  Task<> mend();
  Task<> load();
  Survey survey_again();
  void adopt(Survey found);
  Task<> announce();
  Task<> salvage(uint64_t opening);
  Task<bool> salvage_once(uint64_t opening);
  Task<> scrub_forever();
  Task<> scrub_once();
  Task<> scrub(std::string key);
  Task<> await_sound_structure();

  Disk& disk_;
  const Hash cluster_;
  Executor& executor_;
  std::mt19937_64& random_;
  const Rule broken_;
  const std::function<void(const Record&)> on_stored_;

  State state_ = State::kClosed;
  bool is_named_ = false;  // Its records are known to be this cluster's, and each write sees to the note.
  bool is_live_ = false;
  bool was_copy_ = false;  // When it was opened.
  DiskNote note_;
  Pedigree synced_pedigree_;
  std::optional<Future<Disk::Result>> merge_noted_;
  uint64_t life_ = 0;
  uint64_t opening_ = 0;  // Changes whenever it closes.
  Catalog catalog_;
  size_t unsynced_bytes_ = 0;
  uint64_t found_position_ = 0;
  uint64_t shared_position_ = 0;
  std::set<Hash> graves_;  // One task is emptying them, unless there are none.

  bool is_checked_ = false;
  bool is_scrubbing_ = false;  // The read in hand is the scrubber's.
  uint64_t scrub_pass_ = 0;    // Changes to make it begin again.
  Future<bool> scrub_rest_;

  uint64_t damage_count_ = 0;
  std::set<std::string> suspects_;  // Keys whose reads went wrong.
  bool must_abandon_ = false;
  bool is_abandoned_ = false;
  bool must_set_aside_ = false;
  bool must_forgo_salvage_ = false;
  bool has_set_aside_ = false;         // And has not merged from both peers since.
  bool has_unread_parts_ = false;      // Of what was set aside.
  std::set<std::string> unannounced_;  // Keys that on_stored_ has yet to hear of.
};

}  // namespace lazuli::store
