// What a replica needs of its disk. Called on the process's thread; a Change may run on another.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "store/records.pb.h"

namespace lazuli::store {

// The disk's structure is broken, so nothing on it can be found with certainty.
class DiskBroken : public Error {
 public:
  using Error::Error;
};

// The system failed a read. That says nothing about the bytes, and may pass.
class DiskUnreadable : public Error {
 public:
  using Error::Error;
};

// Only the operator can help: the file may not be written, has another format, or is another cluster's.
class DiskUnusable : public Error {
 public:
  using Error::Error;
};

// Records by key, and in the order that they were put: the log. It checks no checksum. Any call may throw
// DiskBroken, or another Error for a fault that may pass.
class Table {
 public:
  static constexpr size_t kSmallValueBytes = size_t{16} << 10;

  virtual ~Table() = default;

  virtual std::optional<Record> get(std::string_view key) = 0;
  virtual std::optional<Record> summary(std::string_view key) = 0;
  // From the index, so perhaps with only their keys and positions.
  virtual std::vector<Record> scan(std::string_view prefix, std::string_view after_key, size_t limit) = 0;
  // From the rows: summaries, with their values if those are small.
  virtual std::vector<Record> log(uint64_t after, uint64_t through, size_t limit) = 0;
  virtual uint64_t last_position() = 0;
  virtual std::string note() = 0;
  // The companion file's bytes, or none: see Note [Epochs]. A backup of the table leaves it behind.
  virtual std::string companion() = 0;
  // Whether it was copied here, and has had no companion since.
  virtual bool is_copy() { return false; }
  // False once its file has been removed or replaced.
  virtual bool is_in_place() { return true; }
  // Whether so much erased room has yet to be given back that more would make that slower.
  virtual bool lags_in_shrinking() { return false; }

  // Replaces any record with its key, and takes the position after the last.
  virtual void put(const Record& record) = 0;
  virtual void erase(std::string_view prefix) = 0;
  // The table then has this release's format.
  virtual void set_note(std::string_view note) = 0;
  // It is synced at once, and stays even if the change is undone.
  virtual void set_companion(std::string_view bytes) = 0;
};

// Reads what is left in the files that were set aside.
class Salvage {
 public:
  virtual ~Salvage() = default;

  // Whatever may be their notes.
  virtual std::vector<std::string> notes() { return {}; }
  // Some more records that pass their checksums, perhaps none, or nothing at the end.
  virtual std::optional<std::vector<Record>> next() = 0;
  // Whether it has passed over a part that the system failed to read.
  [[nodiscard]] virtual bool has_skipped() const = 0;
};

class Disk {
 public:
  enum class Result : uint8_t { kSynced, kFailed, kBroken };
  enum class Structure : uint8_t { kUnchecked, kChecking, kSound, kBroken, kUnreadable };
  using Change = std::function<void(Table&)>;

  virtual ~Disk() = default;

  // Shows only what has been synced. Only for reading.
  virtual Table& synced() = 0;
  // Changes apply in order, each wholly or not at all. poll() calls `done`.
  virtual void write(Change change, std::function<void(Result)> done) = 0;
  virtual void poll(Time now) = 0;
  // When to poll next. A real disk wakes the transport instead.
  [[nodiscard]] virtual Time next_poll() const { return kNever; }
  virtual uint64_t free_bytes() = 0;
  // What the tables that were set aside or abandoned take, until the operator deletes them.
  virtual uint64_t set_aside_bytes() = 0;

  // What the latest check has found of all that later writes will rely on. One begins whenever the table is
  // opened, and judges it as it was before any write.
  virtual Structure structure() { return Structure::kSound; }
  // Begins another. Records are then read from the disk again, too.
  virtual void check_structure() {}

  // Drops all that it has cached, and makes an empty table if there is none. Writes that are waiting fail. If
  // it throws, so does synced(), and every write fails, until it succeeds.
  virtual void reopen() = 0;
  // Moves the table out of the way, and keeps it. Call reopen() next. Throws Error.
  virtual void set_aside() = 0;
  // Likewise, with its companion, but nothing ever reads or overwrites them. It ends any salvage.
  virtual void abandon() = 0;
  // Null unless something has been set aside since the last end_salvage(), also before a restart.
  virtual std::unique_ptr<Salvage> salvage() = 0;
  // What was set aside is needed no more, and may be overwritten.
  virtual void end_salvage() = 0;
};

}  // namespace lazuli::store
