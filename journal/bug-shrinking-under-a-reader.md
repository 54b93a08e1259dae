# Deleting during a backup filled the disk

Case: record-34. Found by the tester of the store and of clients' records, a model.

**How it showed.** A job of 430 MB was deleted while each replica was being backed up. Each write-ahead log grew by as much, and another user's running job failed with "out of disk".

**Cause.** The file shrinks by moving its last pages into the holes, through the log. While a reader holds a snapshot, the log cannot be emptied and the file is not cut. `shrink` went on all the same.

**Fix.** A step is taken only once the log is wholly in the database. Otherwise it is put off until the next write, or until the idle writer finds the reader gone.

**Test.** `SqliteDiskTest.ErasingDuringABackupTakesNoRoomAndGivesItBackAfterwards`.

**Cost.** The pages move after the reader has ended, so the room comes back that much later. A short read that meets a step delays it by up to 300 ms.
