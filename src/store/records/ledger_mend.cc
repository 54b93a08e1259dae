// Finding damage and mending it: see Note [Mending] in ledger.h.
#include <spdlog/spdlog.h>

#include "store/records/ledger.h"
#include "store/records/note.h"
#include "store/rpc/rpc.h"

namespace lazuli::store {
namespace {

constexpr Duration kRetryDelay = 1s;
// Reads that fail this often in a row, in a file that still opens, have met a bad sector.
constexpr int kMaxFailedReads = 30;
constexpr Duration kSalvagePause = 1ms;

// The scrubber reads about 5 MB a second, and rests between passes.
constexpr size_t kScrubPageRecords = 256;
constexpr size_t kScrubSliceBytes = size_t{256} << 10;
constexpr Duration kScrubPause = 50ms;
constexpr Duration kScrubRest = 10min;
// Its first pass reads up to 500 MB a second.
constexpr size_t kCheckPageRecords = 4096;
constexpr Duration kCheckPause = 500us;
constexpr Duration kVerdictPause = 10ms;

// A record's checksum does not say whose it is.
bool has_name_of(const std::vector<std::string>& notes, const Hash& cluster) {
  bool is_named = false;
  try {
    for (const std::string& note : notes) is_named = names_cluster(note, cluster) || is_named;
  } catch (const DiskUnusable& error) {
    throw DiskUnusable("a damaged database was set aside as damaged-store.db, and {}", error.what());
  }
  return is_named;
}

}  // namespace

void Ledger::open_at_start() {
  begin_life();
  try {
    names_cluster(disk_.synced().note(), cluster_);
    Survey found = survey(disk_.synced(), broken_ != Rule::kVerifyChecksums);
    if (!found.damaged.empty()) throw DiskBroken("a stored record fails its checksum");
    return adopt(std::move(found));
  } catch (const DiskUnusable&) {
    throw;
  } catch (const DiskBroken& error) {
    spdlog::error("the store's database is damaged, and will be mended: {}", error.what());
    ++damage_count_;
  } catch (const Error& error) {
    spdlog::warn("cannot read the database yet: {}", error.what());
  }
  executor_.spawn(mend());
}

void Ledger::on_damage(std::string_view reason) {
  if (state_ == State::kClosed) return;
  spdlog::error("the store's database is damaged, and will be mended: {}", reason);
  ++damage_count_;
  ++opening_;
  state_ = State::kClosed;
  // Damage seldom comes alone. The scrubber keeps its place after what it has found itself, or each damaged
  // record would cost a pass. It then makes another.
  is_checked_ = false;
  if (!is_scrubbing_) {
    ++scrub_pass_;
    scrub_rest_.set(true);
  }
  begin_life();
  executor_.spawn(mend());
}

bool Ledger::forgo_salvage() {
  if (!has_set_aside_) return false;
  spdlog::warn("nothing left in the damaged database shows whose it is, so all is copied from the peers");
  must_set_aside_ = must_forgo_salvage_ = true;
  close_and_mend();
  return true;
}

void Ledger::abandon() {
  must_abandon_ = true;
  is_live_ = false;
  close_and_mend();
}

void Ledger::close_and_mend() {
  ++opening_;
  state_ = State::kClosed;
  begin_life();
  executor_.spawn(mend());
}

Task<> Ledger::mend() {
  std::string last_reason;
  for (int failed_reads = 0;;) {
    const bool was_setting_aside = must_set_aside_;
    bool has_opened = false;
    std::string reason;
    try {
      if (must_abandon_) {
        disk_.abandon();
        is_abandoned_ = true;
        co_return;
      }
      if (must_set_aside_) {
        disk_.set_aside();
        must_set_aside_ = false;
        suspects_.clear();
        failed_reads = 0;
        if (std::exchange(must_forgo_salvage_, false)) {
          disk_.end_salvage();
        } else {
          spdlog::warn("the database has been set aside, and its sound records will be saved");
        }
      }
      disk_.reopen();
      has_opened = true;
      co_await load();
      break;
    } catch (const DiskBroken& error) {
      must_set_aside_ = true;
      reason = error.what();
    } catch (const DiskUnreadable& error) {
      must_set_aside_ = has_opened && ++failed_reads >= kMaxFailedReads;
      reason = error.what();
    } catch (const Error& error) {
      reason = error.what();
    }
    if (std::exchange(last_reason, reason) != reason) spdlog::warn("cannot use the database yet: {}", reason);
    if (!must_set_aside_ || was_setting_aside) co_await executor_.sleep(kRetryDelay);
  }
  // Whatever fails here closes the ledger, or is a read that the next turn tries again.
  for (const uint64_t opening = opening_; !co_await succeeds(announce()) && opening == opening_;)
    co_await executor_.sleep(kRetryDelay);
}

Survey Ledger::survey_again() {
  Table& table = disk_.synced();
  names_cluster(table.note(), cluster_);
  Survey found = survey(table, broken_ != Rule::kVerifyChecksums);
  for (const std::string& key : suspects_) {
    if (!found.catalog.summary(key)) continue;
    const std::optional<Record> record = table.get(key);
    if (!record) throw DiskBroken("a record is in the table but not in its index");
    if (!is_sound(record, key)) found.damaged.push_back(key);
  }
  return found;
}

Task<> Ledger::load() {
  Survey found = survey_again();
  for (std::set<std::string> erased; !found.damaged.empty(); found = survey_again()) {
    for (const std::string& key : found.damaged) {
      if (!erased.insert(key).second) throw DiskBroken("a damaged record is still there after it was erased");
    }
    const Disk::Change erase = [keys = found.damaged](Table& table) {
      for (const std::string& key : keys) table.erase(key);
    };
    while (co_await write(erase) != Disk::Result::kSynced) {
      if (must_set_aside_) throw DiskBroken("a damaged record cannot be erased");
      co_await executor_.sleep(kRetryDelay);
      disk_.reopen();
    }
  }
  suspects_.clear();
  // Such as a commit whose news was lost as the ledger closed.
  for (uint64_t position = 0; position < found.catalog.last_position();) {
    const std::vector<Record> page = found.catalog.log(position, kScrubPageRecords);
    for (const Record& summary : page) {
      if (is_news(catalog_, summary)) unannounced_.insert(summary.key());
    }
    position = page.empty() ? found.catalog.last_position() : page.back().position();
  }
  adopt(std::move(found));
}

void Ledger::adopt(Survey found) {
  const std::string note = disk_.synced().note();
  const bool is_named = names_cluster(note, cluster_);
  const std::unique_ptr<Salvage> aside = disk_.salvage();
  const std::vector<std::string> salvaged_notes = aside ? aside->notes() : std::vector<std::string>();
  const bool has_unnamed_aside = aside && !has_name_of(salvaged_notes, cluster_);
  is_named_ = is_named || (found.catalog.size() == 0 && !has_unnamed_aside);
  has_set_aside_ = aside != nullptr;
  has_unread_parts_ = false;
  const Opened if_sound = found.catalog.size() == 0 ? Opened::kEmpty : Opened::kWithRecords;
  const Opened opened = has_set_aside_ ? Opened::kAfterDamage : if_sound;
  DiskNote opening_note = note_on_opening(note, opened, note_, random_);
  is_live_ = trace_pedigree(disk_.synced(), opened, salvaged_notes, cluster_, opening_note);
  was_copy_ = disk_.synced().is_copy();
  // See Note [Places]. A founder's refilling would not count.
  if (is_live_ && was_copy_ && opened == Opened::kWithRecords) {
    opening_note.set_past(DiskNote::REFILLING);
    opening_note.clear_birth();
  }
  note_ = std::move(opening_note);
  synced_pedigree_ = is_live_ ? note_.pedigree() : Pedigree();
  catalog_ = std::move(found.catalog);
  for (const Hash& folder : found.graves) add_grave(folder);
  begin_life();
  if (!has_set_aside_) {
    state_ = is_named_ ? State::kSound : State::kUnnamed;
    if (is_named_ && (!is_named || read_note(note).value().format() != kStoreFormatVersion)) write_note();
    return;
  }
  state_ = State::kSalvaging;
  damage_count_ = std::max<uint64_t>(damage_count_, 1);
  executor_.spawn(salvage(opening_));
}

Task<> Ledger::announce() {
  while (!unannounced_.empty()) {
    const std::string key = *unannounced_.begin();
    if (const std::optional<Record> record = is_bulky(kind_of(key)) ? summary(key) : get(key))
      on_stored_(*record);
    unannounced_.erase(key);
  }
  co_return;
}

Task<> Ledger::salvage(uint64_t opening) {
  for (int tries = 1;; ++tries) {
    const bool has_all = co_await salvage_once(opening);
    if (opening != opening_ || state_ == State::kSound) co_return;
    has_unread_parts_ = !has_all;
    found_position_ = catalog_.last_position();
    if (is_named_) {
      state_ = has_all ? State::kSound : State::kPatchy;
    } else if (has_all || tries >= kMaxFailedReads) {
      // No sooner, or the peers would vouch for a part of the file, and the rest would follow.
      state_ = State::kUnnamed;
    }
    if (has_all) co_return;
    do {
      co_await executor_.sleep(kRetryDelay);
    } while (opening == opening_ && state_ == State::kUnnamed);
  }
}

// Returns whether every read succeeded.
Task<bool> Ledger::salvage_once(uint64_t opening) {
  const auto is_wanted = [&] { return opening == opening_ && state_ != State::kSound; };
  std::unique_ptr<Salvage> source;
  try {
    source = disk_.salvage();
  } catch (const Error&) {
    co_return false;
  }
  if (!source) co_return true;
  bool has_warned = false;
  for (std::optional<std::vector<Record>> records; is_wanted() && (records = source->next());) {
    while (is_wanted() && !co_await succeeds(store_named_or_not(*records))) {
      if (is_wanted() && !std::exchange(has_warned, true)) {
        spdlog::warn(
            "no room to save the records of damaged-store.db. Make some, or delete that file if both peers "
            "are sound");
      }
      co_await executor_.sleep(kRetryDelay);
    }
    co_await executor_.sleep(kSalvagePause);
  }
  co_return !source->has_skipped();
}

void Ledger::on_merged() {
  if (note_.past() != DiskNote::MERGED) {
    note_.set_past(DiskNote::MERGED);
    merge_noted_ = write_note();
  }
  if (std::exchange(has_set_aside_, false)) disk_.end_salvage();
  state_ = State::kSound;
}

Task<> Ledger::scrub_forever() {
  while (true) {
    const uint64_t opening = opening_;
    if (is_checked_) disk_.check_structure();
    co_await scrub_once();
    co_await await_sound_structure();
    if (opening != opening_ || !std::exchange(is_checked_, true)) continue;
    scrub_rest_ = Future<bool>(executor_);
    scrub_rest_.set_after(kScrubRest, true);
    co_await scrub_rest_;
  }
}

// By key, so that it keeps its place through the damage that it finds. Until all is checked it hurries, and
// reads only what the survey did not.
Task<> Ledger::scrub_once() {
  const uint64_t pass = scrub_pass_;
  for (std::string key; pass == scrub_pass_;) {
    if (state_ != State::kSound) {
      co_await executor_.sleep(kScrubPause);
      continue;
    }
    const Duration pause = is_checked_ ? kScrubPause : kCheckPause;
    const size_t page_records = is_checked_ ? kScrubPageRecords : kCheckPageRecords;
    const std::vector<Record> page = catalog_.scan("", key, page_records);
    if (page.empty()) co_return;
    size_t bytes = 0;
    for (const Record& summary : page) {
      if (state_ != State::kSound || pass != scrub_pass_) break;
      key = summary.key();
      if (!is_checked_ && summary.value_bytes() <= Table::kSmallValueBytes) continue;
      co_await scrub(key);
      bytes += summary.value_bytes();
      if (bytes >= kScrubSliceBytes)
        co_await executor_.sleep(pause * static_cast<int>(std::exchange(bytes, 0) / kScrubSliceBytes));
    }
    if (page.size() == page_records) co_await executor_.sleep(pause);
  }
}

// Returns at once, too, when the scrubber must begin again.
Task<> Ledger::await_sound_structure() {
  const uint64_t pass = scrub_pass_;
  for (int failed_reads = 0; pass == scrub_pass_;) {
    const Disk::Structure found = state_ == State::kClosed ? Disk::Structure::kChecking : disk_.structure();
    if (found == Disk::Structure::kSound) co_return;
    if (found == Disk::Structure::kChecking) {
      co_await executor_.sleep(kVerdictPause);
    } else if (found == Disk::Structure::kBroken ||
               (found == Disk::Structure::kUnreadable && ++failed_reads >= kMaxFailedReads)) {
      must_set_aside_ = true;
      on_damage("its structure fails SQLite's check");
    } else {
      co_await executor_.sleep(kRetryDelay);
      if (pass == scrub_pass_) disk_.check_structure();
    }
  }
}

Task<> Ledger::scrub(std::string key) {
  for (int failed_reads = 0; failed_reads < kMaxFailedReads; ++failed_reads) {
    try {
      is_scrubbing_ = true;
      get(key);
      is_scrubbing_ = false;
      co_return;
    } catch (const StoreError& error) {
      is_scrubbing_ = false;
      if (state_ == State::kClosed) co_return;
      if (failed_reads == 0) spdlog::warn("{}", error.what());
    }
    co_await executor_.sleep(kRetryDelay);
  }
  suspects_.insert(key);
  on_damage("a stored record cannot be read");
}

}  // namespace lazuli::store
