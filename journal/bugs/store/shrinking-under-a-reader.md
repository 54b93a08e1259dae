# Deleting during a backup filled the disk

Cases: record-34, record-40, record-41. Found by the tester of the store and of clients' records, a model.

**How it showed.** A job of 430 MB was deleted while each replica was being backed up. Each write-ahead log grew by as much, and another user's running job failed with "out of disk".

**Cause.** The file shrinks by moving its last pages into the holes, through the log. While a reader holds a snapshot, the log cannot be emptied and the file is not cut. `shrink` went on all the same.

**Fix.** A step is taken only once the log is wholly in the database. Otherwise it is put off until the next write, or until the idle writer finds the reader gone.

That also mends record-41, where the reader was the check of the structure at a start.

A step that *failed* was tried again only after a write, which a store that seems full never gets (record-40). It is now put off likewise. The later tries take no ballast and log nothing.

**Tests.** `SqliteDiskTest.ErasingDuringABackupTakesNoRoomAndGivesItBackAfterwards` and `SqliteDiskTest.ShrinkingThatHasFailedIsTriedAgainWithoutAWrite`.

**Cost.** The pages move after the reader has ended, so the room comes back that much later. A short read that meets a step delays it by up to 300 ms.
