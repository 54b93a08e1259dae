// The file that `lazuli backup` writes. One thread. All throw Error.
//
// It is a replica's database, whose note says that it is a backup (see Note [Epochs]), and then a seal: a
// hash of all that, and a fixed line. SQLite ignores the seal.
#pragma once

#include <filesystem>
#include <optional>

#include "base/draft_folder.h"
#include "base/hash.h"
#include "store/records/sqlite_table.h"

namespace lazuli::store {

// Makes the table a backup of that epoch, which differs from every other backup.
void write_backup_note(Table& table, const Hash& cluster, const Epoch& epoch);

// A backup that is being made, in a folder of its own beside FILE. FILE does not change until finish().
class BackupDraft {
 public:
  // Refuses to replace anything but a backup or an empty file. A symbolic link is followed.
  explicit BackupDraft(std::filesystem::path file);

  SqliteTable& table() { return table_.value(); }
  // Once it returns, FILE survives a loss of power.
  void finish(const Hash& cluster, const Epoch& epoch);

 private:
  std::filesystem::path file_;
  std::optional<DraftFolder> folder_;
  std::optional<SqliteTable> table_;
};

// Gives a replica's folder a checked copy of the backup, and makes the folder if need be. A database that is
// there is kept as abandoned-N-store.db. Changes no database if the folder is in use, or if the file is
// damaged, is no backup, or is not that cluster's.
void make_restored_folder(const std::filesystem::path& backup, const std::filesystem::path& folder,
                          const std::optional<Hash>& cluster);

}  // namespace lazuli::store
