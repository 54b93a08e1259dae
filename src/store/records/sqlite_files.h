// SQLite's usual file system, with two changes.
//
//   - A read that fails is at once tried again. A replica takes passes over its file that keep failing for a
//     bad sector, and reads that fail only now and then would end every pass over a large file.
//   - The log's index keeps its room when it is cleared, so that opening a database needs none.
#pragma once

#include <filesystem>
#include <optional>

namespace lazuli::store {

// Returns its name, for sqlite3_open_v2. Any thread.
const char* replica_vfs();

// The second change rests on how SQLite works inside, which may change. This tries it on a temporary
// database, and returns nothing if none can be made.
std::optional<bool> does_log_index_keep_room();

// SQLite writes the log's index through a mapping, where a want of room is a signal and not an error. So this
// makes it a file that is overwritten in place, also on a file system that copies on writing. It holds
// nothing that must last. The database must not be open in this process.
void make_log_index(const std::filesystem::path& database);

}  // namespace lazuli::store
