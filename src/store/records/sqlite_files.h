// SQLite's usual file system, with two changes.
//
//   - A read that fails is at once tried again. A replica takes passes over its file that keep failing for a
//     bad sector, and reads that fail only now and then would end every pass over a large file.
//   - The log's index keeps its room when it is cleared, so that opening a database needs none.
#pragma once

namespace lazuli::store {

// Returns its name, for sqlite3_open_v2. Any thread.
const char* replica_vfs();

}  // namespace lazuli::store
