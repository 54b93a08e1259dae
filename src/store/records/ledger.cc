#include "store/records/ledger.h"

#include <algorithm>

#include "store/records/note.h"
#include "store/rpc/rpc.h"

namespace lazuli::store {
namespace {

constexpr size_t kMaxUnsyncedBytes = size_t{128} << 20;
constexpr size_t kLogPageRecords = 512;
// So few that the room which the write-ahead log holds is enough, wherever they lie.
constexpr size_t kChunksErasedAtOnce = 8;
constexpr size_t kRowsErasedAtOnce = 64;
constexpr Duration kEraseRetryDelay = 1s;
constexpr Duration kShrinkingPause = 10ms;
// Shrinking may be failing for want of room, and need more to be erased first.
constexpr int kMaxShrinkingPauses = 100;
constexpr std::string_view kGoneBack = "the file has gone back, or has been replaced";
constexpr std::string_view kUnnamedMessage = "a replica does not know yet whether its data is this cluster's";

// A file that has gone back lacks the record that was stored last.
bool has_gone_back(Table& table, const std::optional<Record>& newest) {
  return !table.is_in_place() || (newest && is_news(table, *newest));
}

// A row that turns a record away must be sound, or the record would count as stored and not be.
void require_sound_winner(Table& table, const Record& loser) {
  std::optional<Record> winner = table.get(loser.key());
  if (!winner) winner = table.get(tombstone_key(folder_of(loser.key())));
  if (!winner || !is_intact(*winner)) throw DiskBroken("a stored record fails its checksum");
}

// As many of a deleted folder's records as one commit may erase: see Note [Graves].
std::vector<Record> some_lingering(Table& table, const Hash& folder) {
  for (const Kind kind : kBuriedKinds) {
    if (!lingers(kind, folder)) continue;
    std::vector<Record> found = table.scan(prefix_with_rows(kind, folder), "",
                                           is_bulky(kind) ? kChunksErasedAtOnce : kRowsErasedAtOnce);
    if (!found.empty()) return found;
  }
  return {};
}

void erase_some_lingering(Table& table, const Hash& folder) {
  for (const Record& record : some_lingering(table, folder)) {
    // A key without a suffix takes those with one along.
    if (!table.summary(record.key()) && kind_of(record.key()) != Kind::kPreview)
      throw DiskBroken("the index is out of order");
    table.erase(record.key());
  }
}

}  // namespace

Ledger::Ledger(Disk& disk, const Hash& cluster, Executor& executor, std::mt19937_64& random, Rule broken,
               std::function<void(const Record&)> on_stored)
    : disk_(disk),
      cluster_(cluster),
      executor_(executor),
      random_(random),
      broken_(broken),
      on_stored_(std::move(on_stored)),
      scrub_rest_(executor) {
  open_at_start();
  executor_.spawn(scrub_forever());
}

void Ledger::begin_life() {
  life_ = random_() | 1;
  found_position_ = catalog_.last_position();
  shared_position_ = 0;
}

// What is being written will take room twice: in the log, and in the database.
Room Ledger::room() const {
  const uint64_t free = free_bytes();
  if (free < kLastReserveBytes + 2 * unsynced_bytes_) return Room::kLast;
  return free < std::max(kReserveBytes, kReserveBytes / 2 + 2 * unsynced_bytes_) ? Room::kReserve
                                                                                 : Room::kPlenty;
}

void Ledger::require_open() const {
  if (state_ == State::kClosed) unavailable("a replica is mending its disk");
  if (state_ == State::kUnnamed) unavailable("{}", kUnnamedMessage);
}

const Catalog& Ledger::contents() const {
  if (state_ == State::kClosed || state_ == State::kSalvaging) unavailable("a replica is mending its disk");
  return catalog_;
}

void Ledger::take_name() {
  is_named_ = true;
  state_ = has_unread_parts_ ? State::kPatchy : State::kSound;
  write_note();
}

Future<Disk::Result> Ledger::set_note(DiskNote note) {
  note_ = std::move(note);
  return write_note();
}

void Ledger::set_pedigree(Pedigree pedigree) {
  is_live_ = true;
  note_.clear_backup();
  note_.clear_is_fresh();
  note_.set_loss_alarm(std::max(note_.loss_alarm(), pedigree.epoch().loss_alarm()));
  *note_.mutable_pedigree() = std::move(pedigree);
}

Future<Disk::Result> Ledger::write_note() {
  return write([newest = catalog_.newest()](Table& table) {
    if (has_gone_back(table, newest)) throw Error("{}", kGoneBack);
  });
}

const Catalog& Ledger::catalog() const {
  require_open();
  return catalog_;
}

template <typename Read>
auto Ledger::reading(const std::string& key, const Read& read) {
  for (bool is_last_try = false;; is_last_try = true) {
    try {
      return read(disk_.synced());
    } catch (const DiskBroken& error) {
      suspects_.insert(key);
      on_damage(error.what());
      unavailable("a replica's disk is damaged");
    } catch (const Error& error) {
      if (is_last_try) unavailable("a replica cannot read its disk: {}", error.what());
    }
  }
}

bool Ledger::is_sound(const std::optional<Record>& record, const std::string& key) const {
  return record && record->key() == key && (broken_ == Rule::kVerifyChecksums || is_intact(*record));
}

std::optional<Record> Ledger::get(const std::string& key) {
  const std::optional<Record> listed = summary(key);
  if (!listed) return std::nullopt;
  return reading(key, [&](Table& table) -> std::optional<Record> {
    std::optional<Record> record = table.get(key);
    if (record && !is_sound(record, key)) throw DiskBroken("a stored record fails its checksum");
    if (record && record->checksum() == listed->checksum()) return record;
    // The disk is ahead of the catalog between a commit and the news of it.
    if (!record) record = table.get(tombstone_key(folder_of(key)));
    if (unsynced_bytes_ == 0 || !record || !is_intact(*record) || !is_news(catalog_, *record))
      throw DiskBroken("a stored record is missing, or is not the one that was stored");
    merge_into(catalog_, *record);
    return record->key() == key ? record : std::nullopt;
  });
}

std::vector<Record> Ledger::get_together(const std::vector<std::string>& keys) {
  // It ends, since only the writes that are already waiting can move the catalog.
  while (true) {
    const uint64_t position = catalog().last_position();
    std::vector<Record> records;
    for (const std::string& key : keys) {
      if (std::optional<Record> record = get(key)) records.push_back(std::move(*record));
    }
    if (position == catalog().last_position()) return records;
  }
}

Outcome::Kind Ledger::outcome_of(const Hash& job) {
  const Outcome::Kind own = outcome_kind(summary(key_of(Kind::kOutcome, job)).value_or(Record()));
  return own == Outcome::NONE && is_row(job) ? outcome_of(submission_of(job)) : own;
}

void Ledger::check_file() {
  const std::optional<Record> newest = catalog().newest();
  reading(newest.value_or(Record()).key(), [&](Table& table) {
    if (has_gone_back(table, newest)) throw DiskBroken("{}", kGoneBack);
  });
}

Future<Disk::Result> Ledger::write(Disk::Change change, std::function<void()> on_synced) {
  const Future<Disk::Result> ended(executor_);
  const bool is_own = is_named_ && state_ != State::kClosed;
  const auto note = std::make_shared<const DiskNote>(note_);
  disk_.write(
      [cluster = cluster_, note, is_own, is_live = is_live_, change = std::move(change)](Table& table) {
        if (is_own) name_cluster(table, cluster, *note, is_live);
        change(table);
      },
      [this, ended, note, is_noted = is_own && is_live_, opening = opening_,
       on_synced = std::move(on_synced)](Disk::Result result) {
        if (opening != opening_) return ended.set(Disk::Result::kFailed);
        if (result == Disk::Result::kSynced && is_noted) synced_pedigree_ = note->pedigree();
        if (result == Disk::Result::kSynced && on_synced) on_synced();
        if (result == Disk::Result::kBroken) {
          must_set_aside_ = true;
          on_damage("a write found it so");
        }
        ended.set(result);
      });
  return ended;
}

Future<Disk::Result> Ledger::write_part(const Batch& batch, std::span<const Record> part) {
  return write(
      [batch, part, newest = catalog_.newest()](Table& table) {
        if (has_gone_back(table, newest)) throw Error("{}", kGoneBack);
        for (const Record& record : part) {
          if (kind_of(record.key()) == Kind::kTombstone && !table.lags_in_shrinking())
            erase_some_lingering(table, folder_of(record.key()));
          if (!merge_into(table, record)) require_sound_winner(table, record);
        }
      },
      [this, batch, part] {
        for (const Record& record : part) {
          merge_into(catalog_, record);
          unannounced_.insert(record.key());
          if (kind_of(record.key()) == Kind::kTombstone) add_grave(folder_of(record.key()));
        }
      });
}

void Ledger::add_grave(const Hash& folder) {
  if (graves_.insert(folder).second && graves_.size() == 1) executor_.spawn(empty_graves());
}

Task<> Ledger::empty_graves() {
  while (!graves_.empty()) {
    const Hash folder = *graves_.begin();
    if (co_await succeeds(empty_grave(folder))) {
      graves_.erase(folder);
    } else {
      co_await executor_.sleep(kEraseRetryDelay);
    }
  }
}

Task<> Ledger::empty_grave(Hash folder) {
  const std::string tombstone = key_of(Kind::kTombstone, folder);
  // The tombstone may have been lost since. If it comes again, so does this.
  while (summary(tombstone) &&
         reading(tombstone, [&](Table& table) { return !some_lingering(table, folder).empty(); })) {
    for (int pauses = 0; pauses < kMaxShrinkingPauses; ++pauses) {
      if (!summary(tombstone)) co_return;
      if (!reading(tombstone, [](Table& table) { return table.lags_in_shrinking(); })) break;
      co_await executor_.sleep(kShrinkingPause);
    }
    const Disk::Change erase = [folder, tombstone](Table& table) {
      if (!table.summary(tombstone)) throw Error("{}", kGoneBack);
      erase_some_lingering(table, folder);
    };
    if (co_await write(erase) != Disk::Result::kSynced) unavailable("a replica cannot write to its disk");
  }
}

Task<> Ledger::store(std::vector<Record> records) {
  require_open();
  if (!is_named_) unavailable("{}", kUnnamedMessage);
  co_await store_named_or_not(std::move(records));
}

Task<> Ledger::store_named_or_not(std::vector<Record> records) {
  std::erase_if(records, [this](const Record& record) { return !lacks(record); });
  if (records.empty()) co_return;
  for (const Record& record : records) {
    if (record.checksum().size() != sizeof(Hash)) refuse("a record is malformed");
  }
  const Room needed = room_needed(*std::ranges::max_element(records, {}, room_needed));
  // Bulky records leave some of the backlog to the others.
  if (unsynced_bytes_ > (needed == Room::kPlenty ? 1 : 2) * kMaxUnsyncedBytes)
    unavailable("a replica's disk is too far behind");
  if (needed > room()) unavailable("{}", kFullMessage);

  size_t bytes = 0;
  for (const Record& record : records) bytes += record.ByteSizeLong();
  // A change needs room for all the pages that it touches, before it frees any. So where that may be lacking,
  // each record is a change of its own, and the disk commits as many at once as fit.
  const auto deletes = [](const Record& record) { return kind_of(record.key()) == Kind::kTombstone; };
  const size_t part_size =
      room() != Room::kPlenty || std::ranges::any_of(records, deletes) ? 1 : records.size();
  const Batch batch = std::make_shared<const std::vector<Record>>(std::move(records));
  const uint64_t life = life_;
  unsynced_bytes_ += bytes;
  std::vector<Future<Disk::Result>> ends;
  for (size_t first = 0; first < batch->size(); first += part_size)
    ends.push_back(write_part(batch, std::span(*batch).subspan(first, part_size)));
  std::vector<bool> synced;
  for (const Future<Disk::Result>& ended : ends) {
    const Disk::Result result = co_await ended;
    synced.insert(synced.end(), part_size, result == Disk::Result::kSynced);
  }
  unsynced_bytes_ -= bytes;
  for (size_t i = 0; i < batch->size(); ++i) {
    if (!synced[i]) continue;
    on_stored_((*batch)[i]);
    unannounced_.erase((*batch)[i].key());
  }
  if (std::ranges::count(synced, false) > 0) {
    check_file();
    unavailable("a replica cannot write to its disk, which may be full");
  }
  if (life != life_) unavailable("a replica's disk is damaged");
}

Reply Ledger::log_after(const Cursor& cursor) {
  // Until then, a peer would take it that this is all there is.
  if (state_ != State::kSound) unavailable("a replica is mending its disk");
  check_file();
  const uint64_t last = catalog_.last_position();
  const uint64_t start = broken_ == Rule::kRewindCursors ? last : 0;
  uint64_t from = cursor.merged().life() == life_ ? cursor.merged().position() : start;
  if (!cursor.has_gaps()) shared_position_ = std::max(shared_position_, from);
  if (cursor.digest() == catalog_.digest().view()) from = last;

  Reply page;
  *page.mutable_note() = note_;
  for (Record& summary : catalog_.log(from, kLogPageRecords)) *page.add_records() = std::move(summary);
  page.set_more(page.records_size() == kLogPageRecords);
  page.mutable_reached()->set_life(life_);
  page.mutable_reached()->set_position(page.more() ? page.records().rbegin()->position() : last);
  return page;
}

}  // namespace lazuli::store
