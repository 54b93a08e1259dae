# A record was taken as proof of its chunks

Cases: admin-5, the like of it after two lost disks, operator-1 and operator-6. Found by the testers of an operator's work, models.

**How it showed.** After a restore, a repeated `put` printed its version and stored nothing. A job that went back to a snapshot was saved with a result that could not be read.

**Cause.** A replica that catches up takes small records before chunks, so its backup can hold the one without the others. `put`, a repeated `--id`, a snapshot's output and a saved outcome all trusted the record.
A repeated `push` wrote back only the last module of its package.

**Fix.** Each asks the replicas for the summaries of its chunks (`src/store/services/mending.h`). A `put` or a submission stores what is missing from its own upload, in slices of 5 s.
A snapshot whose output is gone is not offered, and a result with a lost chunk is refused, so the job runs again. A job whose saved result is gone [runs again](restore-lost-a-result.md).

A root whose job the store has lost is now stopped. Nobody could see or cancel it, and a repeat of the job adopted it.

Making a new version in place of mending would have been shorter, but jobs that had pinned the old one would still have failed.

**Cost.** One more read, with no sync, for each submission, `put` and result that has chunks.

**Tests.** `Puts.*Repeat*`, `Puts.OneWhoseChunks*`, `Repeats.One*`, `Pushes.*`, `StoppedJob.ARootWhoseJob*` and `StoppedJob.OutputThatTheStoreHasLost*`.
