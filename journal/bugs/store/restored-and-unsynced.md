# A restored database was never synced

Case: record-14. Found by the tester of clients' records, a model.

**How it showed.** All three replicas were restored from `sqlite3 .backup`, and a new job was saved. After a loss of power, each `store.db` was empty, and so was the store.

**Cause.** A copied file is not on the disk for up to 30 s. A commit syncs only the write-ahead log, and SQLite drops a log whose database is empty.

**Fix.** Each time that a replica opens its database, it first syncs the files and their folder.

**Test.** `SqliteDiskTest.FilesThatWereCopiedIntoPlace*` sees the calls. The tester's script, which cuts loop disks off, passes too.

**Cost.** The first start after a restore waits until the copy is written.
