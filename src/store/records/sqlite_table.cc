#include "store/records/sqlite_table.h"

#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>

#include "base/descriptor.h"
#include "base/file.h"
#include "store/records/folder.h"
#include "store/records/note.h"
#include "store/records/sqlite_files.h"

namespace lazuli::store {
namespace {

constexpr int kBusyTimeoutMs = 10'000;
constexpr int kCheckpointTimeoutMs = 20;
// Free pages that are kept for the next writes.
constexpr uint64_t kSparePages = 32;
// SQLite searches its list of free pages for each one that it gives back.
constexpr uint64_t kManyFreePages = 2048;
constexpr uint64_t kSynchronousFull = 2;
constexpr uint64_t kIncrementalVacuum = 2;
constexpr uint64_t kMaxVersion = 255;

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
    errno = 0;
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
  // And from position and length(value).
  Record summary() {
    Record record = header();
    record.set_position(number(3));
    record.set_value_bytes(number(4));
    return record;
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
    errno = 0;
    check(sqlite3_prepare_v2(database_.get(), sql.data(), static_cast<int>(sql.size()), &prepared, nullptr));
    statement.reset(prepared);
  }
  return Query(*this, statement.get(), parameters...);
}

void SqliteTable::Close::operator()(sqlite3* database) const { sqlite3_close(database); }
void SqliteTable::Close::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

// Clear errno before the call that gave the code.
void SqliteTable::check(int code) const {
  if (code == SQLITE_OK) return;
  // SQLite reports a read that fails with one of these as a malformed database, and keeps no other trace.
  const int failure = errno;
  if (failure == EIO || failure == ENXIO || failure == ERANGE)
    throw DiskUnreadable("{}: {}", file_.string(), system_reason(failure));
  const char* reason = sqlite3_errmsg(database_.get());
  if (sqlite3_extended_errcode(database_.get()) == SQLITE_IOERR_READ)
    throw DiskUnreadable("{}: {}", file_.string(), reason);
  // The statements are fixed, so a plain error or a failed constraint means a damaged schema or index.
  const bool is_inconsistent = code == SQLITE_ERROR || code == SQLITE_CONSTRAINT;
  // The file was opened for writing, but a damaged header can claim that only a later SQLite may write it.
  const bool is_falsely_read_only =
      code == SQLITE_READONLY && sqlite3_db_readonly(database_.get(), "main") == 1;
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || is_inconsistent || is_falsely_read_only) {
    throw DiskBroken("{}: {}", file_.string(), reason);
  }
  throw Error("{}: {}", file_.string(), reason);
}

SqliteTable::SqliteTable(const std::filesystem::path& file) : file_(file) {
  // SQLite would open these for reading only, without a word.
  for (const std::string& path :
       {file.parent_path().string(), file.string(), file.string() + "-wal", file.string() + "-shm"}) {
    if (access(path.c_str(), R_OK | W_OK) != 0 && (errno == EACCES || errno == EPERM || errno == EROFS))
      throw DiskUnusable("cannot write to {}: {}", path, system_reason());
  }
  // SQLite takes a name that starts with "file:" for a URI, and appends "-journal" to the name.
  const std::string name = absolute(file).string();
  if (std::ssize(name + "-journal") > sqlite3_vfs_find(replica_vfs())->mxPathname)
    throw DiskUnusable("the path {} is too long for SQLite", name);
  sqlite3* opened = nullptr;
  errno = 0;
  const int code = sqlite3_open_v2(
      name.c_str(), &opened, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, replica_vfs());
  database_.reset(opened);
  check(code);
  if (sqlite3_db_readonly(opened, "main") != 0) throw DiskUnusable("cannot write to {}", file.string());
  sqlite3_busy_timeout(opened, kBusyTimeoutMs);
  // The files beside the database stay after a clean stop, so that starting needs no room.
  int persists = 1;
  sqlite3_file_control(opened, nullptr, SQLITE_FCNTL_PERSIST_WAL, &persists);
  query("PRAGMA synchronous = FULL").run();
  query("PRAGMA cell_size_check = ON").run();
  query("PRAGMA secure_delete = OFF").run();
  query("PRAGMA journal_size_limit = 67108864").run();
  check_version();
  if (sqlite3_db_readonly(opened, "main") != 0)
    throw DiskBroken("{}: its header forbids writing", file.string());
  // A backup may have been made in another mode, in which a commit is not durable until its folder is synced.
  if (Query mode = query("PRAGMA journal_mode = WAL"); !mode.next() || mode.bytes(0) != "wal")
    throw DiskUnusable("{} cannot have a write-ahead log, without which its commits may be lost",
                       file.string());
  if (number("PRAGMA synchronous") < kSynchronousFull)
    throw DiskUnusable("{}: SQLite will not sync every commit", file.string());
  // A killed process can leave a commit that was written but never synced. This syncs it before it is relied
  // on. It may fail on a full disk, but only after that.
  checkpoint(false);
  opened_log_ = log_inodes();
}

// The version in the header has no checksum, and a dump leaves it out. The note has it too, with a checksum.
// A number that may have been meant is refused all the same.
void SqliteTable::check_version() {
  const auto version = static_cast<uint32_t>(number("PRAGMA user_version"));
  if (version == kStoreFormatVersion) return;
  if (version == 0 && number("SELECT count(*) FROM sqlite_schema") == 0) return create_schema();
  std::optional<DiskNote> noted;
  if (number("SELECT count(*) FROM sqlite_schema WHERE name = 'note'") != 0) noted = read_note(note());
  // A damaged note is mended later, as in this format.
  if (!noted && version != 0 && version < kStoreFormatVersion) return;
  const uint32_t format = noted ? noted->format() : 1;
  const bool looks_damaged =
      version < format || version > kMaxVersion || std::popcount(version ^ format) == 1;
  if (format > kStoreFormatVersion || (version != format && (noted ? !looks_damaged : version != 0))) {
    throw DiskUnusable("{} has format version {}, and this program reads version {}", file_.string(),
                       format > kStoreFormatVersion ? format : version, kStoreFormatVersion);
  }
  if (version == format) return;
  spdlog::warn("{} had lost its format version, which is being put back", file_.string());
  set_version(format);
}

void SqliteTable::set_version(uint32_t version) {
  errno = 0;
  check(sqlite3_exec(database_.get(), fmt::format("PRAGMA user_version = {}", version).c_str(), nullptr,
                     nullptr, nullptr));
}

void SqliteTable::make_shrinkable() {
  if (number("PRAGMA auto_vacuum") == kIncrementalVacuum) return;
  try {
    query("PRAGMA auto_vacuum = INCREMENTAL").run();
    query("VACUUM").run();
  } catch (const Error& error) {
    spdlog::warn("the database will give no space back until a start has room to copy it: {}", error.what());
  }
  checkpoint(true);
}

uint64_t SqliteTable::trapped_bytes() {
  if (number("PRAGMA auto_vacuum") == kIncrementalVacuum) return 0;
  return number("PRAGMA freelist_count") * number("PRAGMA page_size");
}

// Of the write-ahead log and its index, or 0 for one that is missing.
std::pair<uint64_t, uint64_t> SqliteTable::log_inodes() const {
  const auto inode = [this](const char* suffix) -> uint64_t {
    struct stat status{};
    if (stat((file_.string() + suffix).c_str(), &status) == 0) return status.st_ino;
    if (errno != ENOENT) throw DiskUnreadable("{}{}: {}", file_.string(), suffix, system_reason());
    return 0;
  };
  return {inode("-wal"), inode("-shm")};
}

// SQLite would go on with a file or a log that no later start can find.
bool SqliteTable::is_in_place() {
  int has_moved = 0;
  sqlite3_file_control(database_.get(), nullptr, SQLITE_FCNTL_HAS_MOVED, &has_moved);
  // A file that has only just been given a log has none until its first transaction.
  if (opened_log_.first == 0 || opened_log_.second == 0) opened_log_ = log_inodes();
  return has_moved == 0 && log_inodes() == opened_log_;
}

bool SqliteTable::checkpoint(bool cut) {
  sqlite3_busy_timeout(database_.get(), kCheckpointTimeoutMs);
  int frames = 0;
  int moved = 0;
  const int code = sqlite3_wal_checkpoint_v2(database_.get(), nullptr,
                                             cut ? SQLITE_CHECKPOINT_TRUNCATE : SQLITE_CHECKPOINT_PASSIVE,
                                             &frames, &moved);
  sqlite3_busy_timeout(database_.get(), kBusyTimeoutMs);
  return code != SQLITE_BUSY && (code != SQLITE_OK || moved == frames);
}

void SqliteTable::take_snapshot() {
  sqlite3_exec(database_.get(), "BEGIN; PRAGMA user_version", nullptr, nullptr, nullptr);
}

void SqliteTable::drop_snapshot() {
  // An interruption may meet this too.
  while (sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr) == SQLITE_INTERRUPT) {
  }
  drop_cache();
}

void SqliteTable::drop_cache() { sqlite3_db_release_memory(database_.get()); }

void SqliteTable::check_structure() {
  Query findings = query("PRAGMA quick_check(1)");
  const bool has_row = findings.next();
  // SQLite lists a page that the system failed to read among its findings.
  const int failure = errno;
  const std::string finding = has_row ? findings.bytes(0) : std::string();
  if (finding == "ok") return;
  if (failure != 0) throw DiskUnreadable("{}: {}", file_.string(), system_reason(failure));
  throw DiskBroken("{}: {}", file_.string(), finding.substr(finding.find('\n') + 1));
}

void SqliteTable::interrupt() { sqlite3_interrupt(database_.get()); }

void SqliteTable::create_schema() {
  const std::string schema = fmt::format(R"(
      PRAGMA page_size = {};
      PRAGMA auto_vacuum = INCREMENTAL;
      PRAGMA journal_mode = WAL;
      BEGIN;
      CREATE TABLE records (position INTEGER PRIMARY KEY, key BLOB UNIQUE, rank INTEGER, checksum BLOB,
                            value BLOB);
      CREATE TABLE note (id INTEGER PRIMARY KEY, value BLOB);
      PRAGMA user_version = {};
      COMMIT;)",
                                         kPageBytes, kStoreFormatVersion);
  errno = 0;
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
  Query row = query("SELECT key, rank, checksum, position, length(value) FROM records WHERE key = ?", key);
  if (!row.next()) return std::nullopt;
  return row.summary();
}

std::vector<Record> SqliteTable::scan(std::string_view prefix, std::string_view after_key, size_t limit) {
  const std::string first = after_key < prefix ? std::string(prefix) : std::string(after_key) + '\0';
  const std::string end = end_of(prefix);
  Query row = query("SELECT key, position FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
                    first, end, limit);
  std::vector<Record> entries;
  while (row.next()) {
    entries.emplace_back().set_key(row.bytes(0));
    entries.back().set_position(row.number(1));
  }
  return entries;
}

std::vector<Record> SqliteTable::log(uint64_t after, uint64_t through, size_t limit) {
  Query row = query(
      "SELECT key, rank, checksum, position, length(value), CASE WHEN length(value) <= ? THEN value END "
      "FROM records WHERE position > ? AND position <= ? ORDER BY position LIMIT ?",
      kSmallValueBytes, after, through, limit);
  std::vector<Record> rows;
  while (row.next()) rows.emplace_back(row.summary()).set_value(row.bytes(5));
  return rows;
}

uint64_t SqliteTable::number(std::string_view sql) {
  Query row = query(sql);
  return row.next() ? row.number(0) : 0;
}

uint64_t SqliteTable::last_position() { return number("SELECT max(position) FROM records"); }

std::string SqliteTable::note() {
  Query row = query("SELECT value FROM note ORDER BY id != 1");
  return row.next() ? row.bytes(0) : std::string();
}

std::string SqliteTable::companion() {
  const std::filesystem::path file = companion_of(file_);
  return is_there(file) ? read_file(file, kPageBytes) : std::string();
}

bool SqliteTable::is_copy() { return is_there(copy_mark_of(file_)) || is_out_of_place(file_); }

void SqliteTable::set_companion(std::string_view bytes) {
  save_file(companion_of(file_), bytes, S_IRUSR | S_IWUSR);
  unlink(copy_mark_of(file_).c_str());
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
  if (number("PRAGMA user_version") != kStoreFormatVersion) set_version(kStoreFormatVersion);
}

bool SqliteTable::lags_in_shrinking() {
  return number("PRAGMA freelist_count") > kManyFreePages &&
         number("PRAGMA auto_vacuum") == kIncrementalVacuum;
}

SqliteTable::Shrinking SqliteTable::shrink() {
  const uint64_t free_pages = number("PRAGMA freelist_count");
  if (free_pages < kSparePages) return Shrinking::kNothingLeft;
  if (!checkpoint(false)) return Shrinking::kPutOff;
  query("PRAGMA incremental_vacuum(64)").run();
  // The file is cut short only by a checkpoint.
  query("PRAGMA wal_checkpoint(PASSIVE)").run();
  return number("PRAGMA freelist_count") < free_pages ? Shrinking::kShrunk : Shrinking::kNothingLeft;
}

// The log can be used again only once all of it is in the database, and a reader may put that off for long.
// If there were no room for it by then, not even a deletion could be committed.
void SqliteTable::hold_room_for_pages() {
  auto page_bytes = static_cast<int>(number("PRAGMA page_size"));
  auto bytes = static_cast<sqlite3_int64>(number("PRAGMA page_count")) * page_bytes;
  // SQLite takes the hint only for a file that grows in chunks.
  sqlite3_file_control(database_.get(), nullptr, SQLITE_FCNTL_CHUNK_SIZE, &page_bytes);
  if (sqlite3_file_control(database_.get(), nullptr, SQLITE_FCNTL_SIZE_HINT, &bytes) != SQLITE_OK)
    throw Error("{} cannot grow: the disk may be full", file_.string());
}

void SqliteTable::transact(const Disk::Change& change) {
  query("BEGIN IMMEDIATE").run();
  try {
    change(*this);
    hold_room_for_pages();
    query("COMMIT").run();
  } catch (const Error&) {
    // Some errors have already rolled the transaction back.
    if (sqlite3_get_autocommit(database_.get()) == 0) query("ROLLBACK").run();
    throw;
  }
}

}  // namespace lazuli::store
