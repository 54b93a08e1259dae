// A replica's real disk: SQLite in WAL mode, synced at every commit.
//
// Thread safety: reads use one connection on the process's thread. A writer thread uses another, and commits
// all the changes that are waiting in one transaction, so they share one fsync. When none is waiting, it
// gives the space of erased records back to the file system.
//
// Something else may fill the disk. Changes that fail for want of room are committed fewer at a time, and one
// that fails alone gets some of the room that the replica holds: see held_room.h.
//
// A database that is set aside becomes damaged-store.db. The empty file `salvaging` is made first, and stays
// until end_salvage(). While it is there, a further one becomes damaged-2-store.db, and so on.
#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "store/records/disk.h"
#include "store/records/held_room.h"
#include "store/records/sqlite_table.h"
#include "store/records/structure_check.h"

namespace lazuli::store {

class SqliteDisk : public Disk {
 public:
  // `wake` is called, on the writer thread, when poll has something to do. Throws DiskUnusable. After any
  // other fault it is left closed.
  SqliteDisk(const std::filesystem::path& folder, std::function<void()> wake);
  ~SqliteDisk() override;

  Table& synced() override;
  void write(Change change, std::function<void(Result)> done) override;
  void poll(Time now) override;
  uint64_t free_bytes() override;
  uint64_t set_aside_bytes() override;
  Structure structure() override;
  void check_structure() override;
  void reopen() override;
  void set_aside() override;
  void abandon() override;
  std::unique_ptr<Salvage> salvage() override;
  void end_salvage() override;

 private:
  struct Write {
    Change change;
    std::function<void(Result)> done;
    Result result = Result::kFailed;
  };

  void open_with_room();
  void open_table();
  void close();
  void write_until_closed();
  SqliteTable::Shrinking shrink();
  bool tidy(bool has_shrunk);
  bool may_lack_room(Result result);
  Result insist(const std::function<Result()>& attempt);
  void commit(std::span<Write> group);

  const std::filesystem::path folder_;
  const std::function<void()> wake_;
  HeldRoom room_;
  std::unique_ptr<SqliteTable> writer_;
  std::unique_ptr<SqliteTable> reader_;
  std::unique_ptr<StructureCheck> check_;
  std::thread thread_;
  std::atomic<uint64_t> trapped_bytes_ = 0;  // After the last commit.
  bool has_failed_to_shrink_ = false;        // Since then. Only the writing thread uses it.
  // Likewise. The note that it came with, until a later one says that it was out of place.
  std::optional<std::string> copied_note_;

  std::mutex mutex_;
  std::condition_variable changed_;
  bool closing_ = false;
  std::vector<Write> waiting_;  // The ledger bounds it.
  std::vector<Write> finished_;
};

}  // namespace lazuli::store
