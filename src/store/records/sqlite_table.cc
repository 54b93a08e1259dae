#include "store/records/sqlite_table.h"

#include <sqlite3.h>
#include <unistd.h>

namespace lazuli::store {
namespace {

constexpr int kBusyTimeoutMs = 10'000;
// Free pages that are kept for the next writes.
constexpr uint64_t kSparePages = 32;
constexpr uint64_t kSynchronousFull = 2;

// Sorts after every key that begins with the prefix.
std::string end_of(std::string_view prefix) { return std::string(prefix).append(2 * 64, '\xff'); }

}  // namespace

// One run of a prepared statement. Its parameters must outlive it.
class SqliteTable::Query {
 public:
  template <typename... Parameters>
  Query(const SqliteTable& table, sqlite3_stmt* statement, const Parameters&... parameters)
      : table_(table), statement_(statement) {
    [[maybe_unused]] int index = 0;
    (bind(++index, parameters), ...);
  }
  Query(const Query&) = delete;
  Query& operator=(const Query&) = delete;
  ~Query() { sqlite3_reset(statement_); }

  bool next() {
    const int code = sqlite3_step(statement_);
    if (code != SQLITE_ROW && code != SQLITE_DONE) table_.check(code);
    return code == SQLITE_ROW;
  }
  void run() {
    while (next()) {
    }
  }
  uint64_t number(int column) { return static_cast<uint64_t>(sqlite3_column_int64(statement_, column)); }
  std::string bytes(int column) {
    const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_, column));
    return data == nullptr ? std::string() : std::string(data, sqlite3_column_bytes(statement_, column));
  }
  // From the columns key, rank and checksum.
  Record header() {
    Record record;
    record.set_key(bytes(0));
    record.set_rank(number(1));
    record.set_checksum(bytes(2));
    return record;
  }
  std::vector<Record> summaries() {
    std::vector<Record> records;
    while (next()) {
      Record& summary = records.emplace_back(header());
      summary.set_position(number(3));
      summary.set_value_bytes(number(4));
    }
    return records;
  }

 private:
  void bind(int index, uint64_t value) {
    table_.check(sqlite3_bind_int64(statement_, index, static_cast<int64_t>(value)));
  }
  void bind(int index, std::string_view value) {
    // A null pointer would bind NULL.
    const char* data = value.empty() ? "" : value.data();
    table_.check(sqlite3_bind_blob64(statement_, index, data, value.size(), SQLITE_STATIC));
  }

  const SqliteTable& table_;
  sqlite3_stmt* statement_;
};

template <typename... Parameters>
SqliteTable::Query SqliteTable::query(std::string_view sql, const Parameters&... parameters) {
  auto& statement = statements_[sql];
  if (!statement) {
    sqlite3_stmt* prepared = nullptr;
    check(sqlite3_prepare_v2(database_.get(), sql.data(), static_cast<int>(sql.size()), &prepared, nullptr));
    statement.reset(prepared);
  }
  return Query(*this, statement.get(), parameters...);
}

void SqliteTable::Close::operator()(sqlite3* database) const { sqlite3_close(database); }
void SqliteTable::Close::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

void SqliteTable::check(int code) const {
  if (code == SQLITE_OK) return;
  const char* reason = sqlite3_errmsg(database_.get());
  // The statements are fixed, so a plain error or a failed constraint means a damaged schema or index.
  const bool is_inconsistent = code == SQLITE_ERROR || code == SQLITE_CONSTRAINT;
  // A damaged header can claim that only a later SQLite may write the file.
  const bool is_falsely_read_only = code == SQLITE_READONLY && access(file_.c_str(), W_OK) == 0 &&
                                    sqlite3_extended_errcode(database_.get()) == SQLITE_READONLY;
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || is_inconsistent || is_falsely_read_only) {
    throw DiskBroken("{}: {}", file_.string(), reason);
  }
  throw Error("{}: {}", file_.string(), reason);
}

SqliteTable::SqliteTable(const std::filesystem::path& file) : file_(file) {
  sqlite3* opened = nullptr;
  const int code = sqlite3_open_v2(file.c_str(), &opened,
                                   SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
  database_.reset(opened);
  check(code);
  sqlite3_busy_timeout(opened, kBusyTimeoutMs);
  // The files beside the database stay after a clean stop, so that starting needs no room.
  int persists = 1;
  sqlite3_file_control(opened, nullptr, SQLITE_FCNTL_PERSIST_WAL, &persists);
  query("PRAGMA synchronous = FULL").run();
  query("PRAGMA cell_size_check = ON").run();
  query("PRAGMA secure_delete = OFF").run();
  query("PRAGMA journal_size_limit = 67108864").run();
  const uint64_t version = number("PRAGMA user_version");
  if (version == 0) {
    create_schema();
  } else if (version != kStoreFormatVersion) {
    throw Error("{} has format version {}, and this program reads version {}", file.string(), version,
                kStoreFormatVersion);
  }
  // A backup may have been made in another mode, in which a commit is not durable until its folder is synced.
  if (Query mode = query("PRAGMA journal_mode = WAL"); !mode.next() || mode.bytes(0) != "wal")
    throw Error("{} cannot have a write-ahead log, without which its commits may be lost", file.string());
  if (number("PRAGMA synchronous") < kSynchronousFull)
    throw Error("{}: SQLite will not sync every commit", file.string());
  // A killed process can leave a commit that was written but never synced. This syncs it before it is relied
  // on. It may fail on a full disk, but only after that.
  checkpoint(false);
}

void SqliteTable::checkpoint(bool cut) {
  sqlite3_wal_checkpoint_v2(database_.get(), nullptr,
                            cut ? SQLITE_CHECKPOINT_TRUNCATE : SQLITE_CHECKPOINT_PASSIVE, nullptr, nullptr);
}

void SqliteTable::create_schema() {
  const std::string schema = fmt::format(R"(
      PRAGMA page_size = 16384;
      PRAGMA auto_vacuum = INCREMENTAL;
      PRAGMA journal_mode = WAL;
      BEGIN;
      CREATE TABLE records (position INTEGER PRIMARY KEY, key BLOB UNIQUE, rank INTEGER, checksum BLOB,
                            value BLOB);
      CREATE TABLE note (id INTEGER PRIMARY KEY, value BLOB);
      PRAGMA user_version = {};
      COMMIT;)",
                                         kStoreFormatVersion);
  check(sqlite3_exec(database_.get(), schema.c_str(), nullptr, nullptr, nullptr));
}

std::optional<Record> SqliteTable::get(std::string_view key) {
  Query row = query("SELECT key, rank, checksum, value FROM records WHERE key = ?", key);
  if (!row.next()) return std::nullopt;
  Record record = row.header();
  record.set_value(row.bytes(3));
  return record;
}

std::optional<Record> SqliteTable::summary(std::string_view key) {
  auto found = query("SELECT key, rank, checksum, position, length(value) FROM records WHERE key = ?", key)
                   .summaries();
  if (found.empty()) return std::nullopt;
  return std::move(found.front());
}

std::vector<Record> SqliteTable::scan(std::string_view prefix, std::string_view after_key, size_t limit) {
  const std::string first = after_key < prefix ? std::string(prefix) : std::string(after_key) + '\0';
  return query(
             "SELECT key, rank, checksum, position, length(value) FROM records WHERE key >= ? AND key < ? "
             "ORDER BY key "
             "LIMIT ?",
             first, end_of(prefix), limit)
      .summaries();
}

std::vector<Record> SqliteTable::log(uint64_t after, uint64_t through, size_t limit) {
  return query(
             "SELECT key, rank, checksum, position, length(value) FROM records WHERE position > ? AND "
             "position <= ? "
             "ORDER BY position LIMIT ?",
             after, through, limit)
      .summaries();
}

uint64_t SqliteTable::number(std::string_view sql) {
  Query row = query(sql);
  return row.next() ? row.number(0) : 0;
}

uint64_t SqliteTable::last_position() { return number("SELECT max(position) FROM records"); }

std::string SqliteTable::note() {
  Query row = query("SELECT value FROM note WHERE id = 1");
  return row.next() ? row.bytes(0) : std::string();
}

void SqliteTable::put(const Record& record) {
  query("INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?, ?)", last_position() + 1, record.key(),
        record.rank(), record.checksum(), record.value())
      .run();
}

void SqliteTable::erase(std::string_view prefix) {
  query("DELETE FROM records WHERE key >= ? AND key < ?", prefix, end_of(prefix)).run();
}

void SqliteTable::set_note(std::string_view note) {
  query("INSERT OR REPLACE INTO note VALUES (1, ?)", note).run();
}

bool SqliteTable::shrink() {
  if (number("PRAGMA freelist_count") < kSparePages) return false;
  query("PRAGMA incremental_vacuum(64)").run();
  // The file is cut short only by a checkpoint.
  query("PRAGMA wal_checkpoint(PASSIVE)").run();
  return true;
}

void SqliteTable::transact(const Disk::Change& change) {
  query("BEGIN IMMEDIATE").run();
  try {
    change(*this);
    query("COMMIT").run();
  } catch (const Error&) {
    // Some errors have already rolled the transaction back.
    if (sqlite3_get_autocommit(database_.get()) == 0) query("ROLLBACK").run();
    throw;
  }
}

}  // namespace lazuli::store
