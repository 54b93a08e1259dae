# Intact databases were thrown away, and a full disk made that fatal

Cases: store-2, operator-1, operator-2, operator-7, history-9, operator-6, review-5, store-9, K3, K15. Found by the testers of the store, of the operator's
tools and of recorded histories, and by a reader of the code, all models.

**How it showed.** One failed read, a restored `.dump`, or a `chmod` made a replica start empty. On all three at once, every saved result went. With no room
for the new file, the replica crashed.

**Cause.** Every error that might mean damage led straight to a rename. SQLite reports EIO as a malformed database, a dump has no version, and a file
that may not be written is opened for reading without a word. Nothing was saved from the old file, and nothing allowed for the new one failing to open.

**Fix.** See Note [Mending] in `src/store/records/ledger.h`.

- `errno` tells a failed read from damage. `sqlite3_system_errno` does not: SQLite changes the code before it would set that.
- A read that fails is at once tried again (`sqlite_files.h`). Without that, one failure in fifty reads ended every pass over a large file, and thirty such passes were taken for a bad sector.
- A missing version, and `auto_vacuum`, are put back. The note has the version too, under a checksum, so a damaged header is mended (K15).
- A file that may not be written stops the start.
- A file that is set aside is read leaf by leaf, with its write-ahead log, and each record that passes its checksum is stored again. SQL would not do: it reads
  nothing past a damaged header, schema or inner page. Until that ends the replica answers no merge, so no peer can claim an absence. A marker file carries this through a kill.
- Every step is tried again for ever, with the disk closed meanwhile.
- Every folder above the data is synced (K3). No test cuts power, so that is untested.
- The manual's backup is `VACUUM INTO`, which reads one snapshot (store-9). SQLite's `.backup` still begins again at each write, which is not ours to change.
  A checkpoint gives way to such a long reader, where it held up commits for ten seconds.

**Tests.** `tests/cluster/test_store_damage.py`, `test_store_9_...` in `test_store_identity.py`, `tests/promises/test_damaged_disks.py`,
`SqliteDiskTest.AReadThatTheSystemFailsIsNoDamage`, `SqliteDiskTest.ReadsThatFailNowAndThen*` and `Damage.*`. `test_store_upgrade.py` opens stores that cb4f119 and c0a3d64 wrote.

**Cost.** A replica with a broken file is away until it has read it, and needs room for a second copy, or an operator who deletes the first. A replica no longer
serves from a read-only disk. A restored dump is written once more at its first start.
