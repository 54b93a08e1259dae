// A backup is a replica's database in one file, whose note says that it is a backup. See Note [Epochs].
#pragma once

#include <filesystem>

#include "base/hash.h"
#include "store/records/disk.h"

namespace lazuli::store {

// Makes the table a backup of that epoch, which differs from every other backup.
void write_backup_note(Table& table, const Hash& cluster, const Epoch& epoch);

// Gives a replica's folder, which must exist, a checked copy of the backup. A database that is there is kept
// as abandoned-N-store.db. Throws Error, and changes nothing, if the folder is in use, or if the file is
// damaged, another cluster's, or no such backup.
void make_restored_folder(const std::filesystem::path& backup, const std::filesystem::path& folder,
                          const Hash& cluster);

}  // namespace lazuli::store
