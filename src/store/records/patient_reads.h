// SQLite's usual file system, except that a read which fails is at once tried again.
//
// A replica takes passes over its file that keep failing for a bad sector. If one failed read ended a pass,
// then reads that fail only now and then would end every pass over a large file.
#pragma once

namespace lazuli::store {

// Returns its name, for sqlite3_open_v2. Any thread.
const char* vfs_with_patient_reads();

}  // namespace lazuli::store
