#include "store/records/ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/rpc/rpc.h"

namespace lazuli::store {
namespace {

constexpr size_t kMaxUnsyncedBytes = size_t{128} << 20;
constexpr size_t kLogPageRecords = 512;
// A peer whose cursor names none of the remembered lives compares the whole log.
constexpr int kRememberedLives = 32;

// The scrubber reads about 5 MB a second, and rests between passes.
constexpr size_t kScrubPageRecords = 256;
constexpr size_t kScrubSliceBytes = size_t{256} << 10;
constexpr Duration kScrubPause = 50ms;
constexpr Duration kScrubRest = 10min;

// A damaged note reads as an empty one, which only makes merges start from the beginning.
DiskNote read_note(Table& table) {
  const std::string stored = table.note();
  if (stored.size() < sizeof(Hash)) return {};
  const std::string_view body = std::string_view(stored).substr(sizeof(Hash));
  return stored.starts_with(Hash::of(body).view()) ? decode<DiskNote>(body) : DiskNote();
}

void write_note(Table& table, const DiskNote& note) {
  const std::string body = note.SerializeAsString();
  table.set_note(bytes_of(Hash::of(body)) + body);
}

void remember(google::protobuf::RepeatedPtrField<LogPosition>& positions, const LogPosition& newest) {
  if (positions.size() == kRememberedLives) positions.DeleteSubrange(0, 1);
  *positions.Add() = newest;
}

void record_life(Table& table, uint64_t life) {
  DiskNote note = read_note(table);
  if (!note.lives().empty() && note.lives().rbegin()->life() == life) return;
  LogPosition start;
  start.set_life(life);
  start.set_position(table.last_position());
  // Dropping a damaged record can shorten the log.
  for (LogPosition& earlier : *note.mutable_lives()) {
    earlier.set_position(std::min(earlier.position(), start.position()));
  }
  remember(*note.mutable_lives(), start);
  write_note(table, note);
}

// How much of this log the holder of the cursor has seen.
uint64_t shared_prefix(const DiskNote& note, const Cursor& cursor, uint64_t last_position) {
  uint64_t shared = 0;
  for (int i = 0; i < note.lives_size(); ++i) {
    const uint64_t end = i + 1 < note.lives_size() ? note.lives(i + 1).position() : last_position;
    for (const LogPosition& merged : cursor.merged()) {
      if (merged.life() == note.lives(i).life()) shared = std::max(shared, std::min(merged.position(), end));
    }
  }
  return std::min(shared, last_position);
}

std::vector<Record> checked(std::vector<Record> summaries) {
  for (const Record& summary : summaries) {
    if (!is_key(summary.key())) throw DiskBroken("a key is malformed");
  }
  return summaries;
}

bool is_news(Table& table, const Record& record) {
  const std::optional<Record> present = table.summary(record.key());
  if (present) return supersedes(record, *present);
  return !table.summary(key_of(Kind::kTombstone, folder_of(record.key())));
}

void merge_into(Table& table, const Record& record) {
  if (!is_news(table, record)) return;
  table.put(record);
  if (kind_of(record.key()) != Kind::kTombstone) return;
  for (const Kind kind : kBuriedKinds) table.erase(key_of(kind, folder_of(record.key())));
}

}  // namespace

bool move_cursor(Cursor& cursor, const LogPosition& reached) {
  auto& merged = *cursor.mutable_merged();
  if (!merged.empty() && merged.rbegin()->life() == reached.life()) {
    if (merged.rbegin()->position() == reached.position()) return false;
    merged.RemoveLast();
  }
  remember(merged, reached);
  return true;
}

template <typename Read>
auto Ledger::reading(const Read& read) {
  try {
    return read(disk_.synced());
  } catch (const DiskBroken& error) {
    start_over(error.what());
    unavailable("a replica's disk is damaged");
  } catch (const Error& error) {
    unavailable("a replica cannot read its disk: {}", error.what());
  }
}

Ledger::Ledger(Disk& disk, Executor& executor, std::mt19937_64& random, Rule broken,
               std::function<void(const Record&)> on_stored)
    : disk_(disk), executor_(executor), random_(random), broken_(broken), on_stored_(std::move(on_stored)) {
  begin_life();
  try {
    const DiskNote note = read_note(disk_.synced());
    if (note.cursors_size() == kReplicas) std::ranges::copy(note.cursors(), cursors_.begin());
  } catch (const DiskBroken& error) {
    start_over(error.what());
  }
  executor_.spawn(scrub_forever());
}

void Ledger::begin_life() {
  life_ = random_() | 1;
  cursors_ = {};
  shared_position_ = 0;
}

void Ledger::start_over(std::string_view reason) {
  spdlog::error("the store's database is damaged, and will be copied from the peers: {}", reason);
  ++damage_count_;
  disk_.wipe();
  mending_ = false;
  begin_life();
}

// What is being written will take room twice: in the log, and in the database.
Room Ledger::room() const {
  const uint64_t free = free_bytes();
  if (free < kLastReserveBytes + 2 * unsynced_bytes_) return Room::kLast;
  return free < std::max(kReserveBytes, kReserveBytes / 2 + 2 * unsynced_bytes_) ? Room::kReserve
                                                                                 : Room::kPlenty;
}

std::optional<Record> Ledger::get(const std::string& key) {
  std::optional<Record> record = reading([&](Table& table) { return table.get(key); });
  if (!record || broken_ == Rule::kVerifyChecksums || (record->key() == key && is_intact(*record))) {
    return record;
  }
  if (!mending_) {
    spdlog::error("a stored record fails its checksum, and will be copied from a peer");
    ++damage_count_;
    mending_ = true;
    begin_life();
    executor_.spawn(drop(key, life_));
  }
  unavailable("a replica's disk is damaged");
}

// The cursors go in the same commit, so that the next merge compares everything even after a crash.
Task<> Ledger::drop(std::string key, uint64_t life) {
  const auto change = [key, life](Table& table) {
    table.erase(key);
    DiskNote note = read_note(table);
    note.clear_cursors();
    write_note(table, note);
    record_life(table, life);
  };
  while (life_ == life && mending_) {
    const Future<bool> synced(executor_);
    write(change, [synced](bool ok) { synced.set(ok); });
    if (co_await synced) {
      mending_ = false;
    } else {
      co_await executor_.sleep(1s);
    }
  }
}

std::optional<Record> Ledger::summary(const std::string& key) {
  return reading([&](Table& table) { return table.summary(key); });
}

std::vector<Record> Ledger::scan(const std::string& prefix, const std::string& after_key, size_t limit) {
  return reading([&](Table& table) { return checked(table.scan(prefix, after_key, limit)); });
}

std::vector<Record> Ledger::log(uint64_t after_position, size_t limit) {
  return reading(
      [&](Table& table) { return checked(table.log(after_position, table.last_position(), limit)); });
}

bool Ledger::lacks(const Record& record) {
  return is_key(record.key()) && reading([&](Table& table) { return is_news(table, record); });
}

void Ledger::write(Disk::Change change, std::function<void(bool)> done) {
  disk_.write(std::move(change), [this, life = life_, done = std::move(done)](Disk::Result result) {
    if (result == Disk::Result::kBroken && life == life_) start_over("a write found it so");
    done(result == Disk::Result::kSynced && life == life_);
  });
}

Task<> Ledger::store(std::vector<Record> records) {
  if (mending_) unavailable("a replica is mending its disk");
  std::erase_if(records, [this](const Record& record) { return !lacks(record); });
  if (records.empty()) co_return;
  if (unsynced_bytes_ > kMaxUnsyncedBytes) unavailable("a replica's disk is too far behind");
  if (room_needed(*std::ranges::max_element(records, {}, room_needed)) > room())
    unavailable("{}", kFullMessage);

  size_t bytes = 0;
  for (const Record& record : records) bytes += record.ByteSizeLong();
  const auto batch = std::make_shared<const std::vector<Record>>(std::move(records));
  const Future<bool> synced(executor_);
  unsynced_bytes_ += bytes;
  write(
      [batch, life = life_](Table& table) {
        record_life(table, life);
        for (const Record& record : *batch) merge_into(table, record);
      },
      [synced](bool ok) { synced.set(ok); });
  const bool ok = co_await synced;
  unsynced_bytes_ -= bytes;
  if (!ok) unavailable("a replica cannot write to its disk, which may be full");
  for (const Record& record : *batch) on_stored_(record);
}

Reply Ledger::log_after(const Cursor& cursor) {
  return reading([&](Table& table) {
    // In this order, the note covers every position up to `last` even if a commit comes between.
    const uint64_t last = table.last_position();
    const DiskNote note = read_note(table);
    uint64_t from = shared_prefix(note, cursor, last);
    if (broken_ == Rule::kRewindCursors && !cursor.merged().empty())
      from = cursor.merged().rbegin()->position();
    if (!cursor.has_gaps()) shared_position_ = std::max(shared_position_, from);

    Reply page;
    for (Record& summary : table.log(from, last, kLogPageRecords)) *page.add_records() = std::move(summary);
    page.set_more(page.records_size() == kLogPageRecords);
    page.mutable_reached()->set_life(note.lives().empty() ? 0 : note.lives().rbegin()->life());
    page.mutable_reached()->set_position(page.more() ? page.records().rbegin()->position() : last);
    return page;
  });
}

void Ledger::advance(size_t replica, const LogPosition& reached) {
  if (!move_cursor(cursors_.at(replica), reached)) return;
  // If this write is lost, the next start merely merges from further back.
  write(
      [cursors = cursors_](Table& table) {
        DiskNote note = read_note(table);
        note.mutable_cursors()->Assign(cursors.begin(), cursors.end());
        write_note(table, note);
      },
      [](bool) {});
}

Task<> Ledger::scrub_forever() {
  while (true) co_await executor_.sleep(co_await succeeds(scrub()) ? kScrubRest : kScrubPause);
}

Task<> Ledger::scrub() {
  const uint64_t last = reading([](Table& table) { return table.last_position(); });
  for (uint64_t position = 0; position < last; co_await executor_.sleep(kScrubPause)) {
    const auto page = reading([&](Table& table) { return table.log(position, last, kScrubPageRecords); });
    if (page.empty()) break;
    size_t bytes = 0;
    for (const Record& summary : page) {
      position = summary.position();
      if (const std::optional<Record> record = get(summary.key())) {
        bytes += record->value().size();
      } else if (!reading([&](Table& table) { return table.log(position - 1, position, 1).empty(); })) {
        start_over("a record is in the log but not in the index");
        co_return;
      }
      if (bytes >= kScrubSliceBytes) break;
    }
    co_await executor_.sleep(kScrubPause * static_cast<int>(bytes / kScrubSliceBytes));
  }
}

}  // namespace lazuli::store
