// Has SQLite check all of a database's structure, on a connection and a thread of its own.
//
// A survey and the checksums show that the records are there now. They say nothing of the list of free pages,
// the map of pointers or the free space within a page, which SQLite trusts when it next writes: a flipped bit
// there breaks a record later.
//
// Thread safety: any call may be made on any thread.
#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <mutex>

#include "store/records/sqlite_table.h"

namespace lazuli::store {

class StructureCheck {
 public:
  // Throws as SqliteTable does.
  explicit StructureCheck(const std::filesystem::path& file) : table_(file) {}
  ~StructureCheck() { interrupt(); }

  // It judges the database as it is at this call. Does nothing while a check is under way.
  void begin();
  Disk::Structure verdict();
  // Until a check has ended, the write-ahead log can only grow.
  void interrupt();

 private:
  Disk::Structure check();
  [[nodiscard]] bool ends_within(Duration limit) const;

  std::mutex mutex_;
  SqliteTable table_;
  std::atomic<bool> is_interrupted_ = false;
  std::shared_future<Disk::Structure> verdict_;
};

}  // namespace lazuli::store
