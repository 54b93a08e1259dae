// One connection to a replica's SQLite database. One thread at a time.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <utility>

#include "store/records/disk.h"

struct sqlite3;
struct sqlite3_stmt;

namespace lazuli::store {

inline constexpr uint64_t kPageBytes = 16384;

class SqliteTable : public Table {
 public:
  // Creates the database if need be, and puts back the settings that a backup may lack. Throws DiskUnusable,
  // or as any other call does.
  explicit SqliteTable(const std::filesystem::path& file);

  std::optional<Record> get(std::string_view key) override;
  std::optional<Record> summary(std::string_view key) override;
  std::vector<Record> scan(std::string_view prefix, std::string_view after_key, size_t limit) override;
  std::vector<Record> log(uint64_t after, uint64_t through, size_t limit) override;
  uint64_t last_position() override;
  std::string note() override;
  std::string companion() override;
  bool is_copy() override;
  bool is_in_place() override;
  bool lags_in_shrinking() override;
  void put(const Record& record) override;
  void erase(std::string_view prefix) override;
  void set_note(std::string_view note) override;
  void set_companion(std::string_view bytes) override;

  // Gives a database that cannot shrink the means to, if there is room to write it again.
  void make_shrinkable();
  // The free pages of a database that has no such means, which only its own writes can use.
  uint64_t trapped_bytes();
  // Applies the change and syncs it, or undoes it and throws. It takes the room that its checkpoint will
  // need.
  void transact(const Disk::Change& change);
  // Gives up to 1 MiB of free pages back to the file system. Small steps delay no commit for long, and need
  // no room that a nearly full disk lacks. That holds only while the log can be emptied, since every page
  // that moves goes through it. So a reader, such as a backup, puts the step off.
  enum class Shrinking : uint8_t { kNothingLeft, kShrunk, kPutOff };
  Shrinking shrink();
  // Moves the write-ahead log into the database, so that the next commits need no more room. `cut` also
  // gives the log's own room back. It may fail silently, and returns false if a reader, such as a backup, is
  // in the way.
  bool checkpoint(bool cut);

  // Between these two, it sees no commits. If the first fails, the next read takes a snapshot of its own.
  void take_snapshot();
  void drop_snapshot();
  // The next reads come from the file.
  void drop_cache();
  // Reads every page. Throws as any other call does.
  void check_structure();
  // Makes the call in hand throw Error. It may be called on any thread.
  void interrupt();

 private:
  class Query;
  struct Close {
    void operator()(sqlite3* database) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  template <typename... Parameters>
  Query query(std::string_view sql, const Parameters&... parameters);
  uint64_t number(std::string_view sql);
  void hold_room_for_pages();
  void create_schema();
  void check_version();
  void set_version(uint32_t version);
  void check(int code) const;

  [[nodiscard]] std::pair<uint64_t, uint64_t> log_inodes() const;

  std::filesystem::path file_;
  std::pair<uint64_t, uint64_t> opened_log_;
  std::unique_ptr<sqlite3, Close> database_;
  std::map<std::string_view, std::unique_ptr<sqlite3_stmt, Close>> statements_;  // By their literals.
};

}  // namespace lazuli::store
