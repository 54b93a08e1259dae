# Two folders that were put back lost a result in silence

Case: ledger-10 (K5). Shown by the tester of clients' records, a model.

**Cause.** Only a folder that began empty or damaged counted as having lost data.

**Fix.** Two witnesses, in `src/store/records/loss_alarm.h` and `src/store/witness.h`. The three notes have an era, which they raise in step after each change, so an older copy is far behind. And a node that loses a replica asks
for the last outcome that it was told is stored.

The position in a replica's log would not do for the era, since a deletion lowers it. A count of starts misses a backup of a running replica.

`accept-loss` also did nothing at a replica that had not heard the alarm yet. It now asks its peers first.

**What remains.** If the third replica left before the copies were made, and the job's node has [lost its folder](third-copies.md) too, everything that is left is just as it would be had the job never been submitted.

**Cost.** Each replica writes its note up to six times after a change, and so about six times a second while the store is busy. Restoring all three from backups of different times raises the warning.

**Tests.** `OldCopies.*` and `LossAlarm.AReplicaThatHasNotHeard*`. `Limits.ALossThatNothingHasSeenIsTold` is expected to fail.

## A new replica that was stopped at once

`test_the_loss_of_both_copies_*[emptied]` failed once on a crowded machine, with no warning given. A new replica logged `merged from both peers` before its note said so. Stopped at that line, it kept the note of an empty folder,
so with two emptied ones it looked like a new cluster. Holding its writes back repeats that. The line now waits for the note (`test_a_new_replica_logs_its_merge_*`), which takes up to 250 ms more.
