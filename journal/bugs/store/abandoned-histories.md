# A backup of an abandoned history overwrote acknowledged data

**Status:** the marks described here were replaced by [epochs and terms](../../epochs.md).

Cases: audit-1 and history-3; mark-1 to mark-3, which the fix caused; last-1 to last-4, which its mending left; audit-2, which is partly open; and history-1 and history-2, which a first attempt caused. Found by the store's testers, models.

**How it showed.** All three replicas are restored, and give out numbers and ids again. One is then restored from a later backup: versions changed their bytes, and a saved job "has been deleted". A node's tombstone did the same to a later job with its `--id` (audit-2).

**Cause.** Nothing marked the fork.

**Fix, for replicas** (`src/store/records/lineage.h`). Each start of several replicas at once stores a mark, which is confirmed once all three have synced it. Marks are ordinary records, so a folder's marks are its ancestors.
A folder is set aside only if both peers attest a later mark than its own, and both lack a name, version, user or deletion of its. The file is then kept for good. A replica attests a mark that it helped to confirm, or with which it has merged from both peers. In every other case it merges, as before, so three replicas that are up never wait for each other.

**Fix, for nodes.** A node's offer names its job's witnesses, and is dropped if the job that has the id has others. That covers its copy of an outcome too. A tombstone that was slow to land could still take a job that was acknowledged after that check. So the replica now announces it first, as for `delete`, and looks for the job again. A submission with `--id` looks for the announcement before and after it makes its job, which costs two more reads.

**What failed** (af6d2f9d and 8738913a, undone). The note held a name and a generation, and a folder of a lower one that had records of its own was set aside.

| Case | What happened | Now |
| --- | --- | --- |
| history-1 | Generations count starts, so the abandoned history could be the higher. A replica that was merely behind joined it, and the sound third one then set its own folder aside | Marks are ordered by the middle one of three clocks, and only the earlier side is judged |
| history-2 | The manual's restore of all three never served, if the cluster had restarted between their backups | Two that lack the third's mark merge with it |
| history-3 | A folder with no name fitted any history | One with no mark is the earliest |
| mark-1, of the present fix | It was enough that both peers held the mark. While a history had none, a replica that was behind copied the backup's, and the sound third one was set aside | A mark that was only copied is not attested |
| mark-3, likewise | A new disk that had a recent write but not yet the mark was taken for an old copy after a restart, and waited for the third replica | A folder stores the peer's mark as soon as it has passed |
| last-4 | The same befell a backup of the live history. Only folders that began empty had been exempted | Likewise (`Histories.SoDoesABackupOfThisHistory`) |
| last-2 | A backup that was made during a refill carried that exemption for ever, and overwrote data | There is no exemption (`Histories.ABackupThatWasMadeDuringARefill*`) |
| last-1 | A replaced replica attested only in memory until its next write. After an idle restart, one abandoned backup merged | It writes the note at once (`Histories.SoDoesOneThatHasWrittenNothing*`) |

| Not taken | Why |
| --- | --- |
| Never give a version other bytes, or refuse a folder with a decision that differs | It misses tombstones, users, and a version above the newest |
| Never issue a version twice | After a restore nothing knows which were issued |
| Only refuse a folder whose history neither descends from the peers' nor leads to it | With no restart between the two backups, the abandoned one has only ancestors of the present one. And the manual promises that one restored replica gets everything |

**Still open.**

- Two replicas that are given such backups at once mix both histories. That is two losses at once. To the third they are what history-2's two earlier backups are, which must merge (`Histories.TwoAbandoned*`). If the third has no later mark than theirs, it is set aside.
- No mark is confirmed while a replica has been away, or has had under 8 MiB free, ever since the restore. Nor is one in a cluster that began on three empty folders and has only run jobs without `--id`, whose keys are all random.
  With two clocks set back past the abandoned history's last restart, that one seems the later.
  All of these mix as before (`Histories.ABackupChangesNothingThough*`). That a mark is due is only in memory, so it is also forgotten if all three restart one at a time meanwhile.
- A replaced replica attests one round of pulls after it has merged, which is about 250 ms and a sync. If it stops within that, and a peer gets an abandoned backup before it has merged again, they mix (the rest of last-1; `Histories.SoDoesOneThatStopsJust*`). Holding back `merged from both peers` until then was not tried.
- An abandoned backup with none of those four kinds merges, so its cancellation or failure ends a job that the restore set running again (last-3; `Histories.AnAbandonedCancellation*`). Counting every outcome would set aside the backups that bring results back. Counting only unsaved ones of jobs that a peer holds was not tried.
- An empty or restored folder that stores a write and stops before it has passed and stored the mark waits for the third replica, if its peer lacks that write (the rest of last-4; `Histories.SoDoesAFolderThatTookAWrite*`). For an empty folder that is the price of ending last-2. Nothing is lost.
- A node that calls off its deletion leaves the announcement, so repeats of the later job's `--id` are refused, though its result is there (mark-2; the last check of `Witnesses.NorOneThatIsSubmitted*`). It takes a race of about 2 ms.
  To withdraw the announcement is unsafe: another node that keeps the same deletion may have missed the job, and have its tombstone on the way. Each would need an announcement of its own.
- A node repeats a deletion that it kept, though the restore was meant to undo it (`Witnesses.ARestoreUndoes*`). No rule can mend that. Let C stop just after the backups, and A and B then delete a job. Restoring all three, and putting back only A and B, leave the same three folders and the same node.
  The first must undo the deletion, and the second must not. Only the operator knows which, and says so by removing `witness/` (`Witnesses.ItDoesIf*`). The backup still has the job.

**Cost.** Up to three records of about 100 bytes for each common start, kept for good, and 35 bytes in each side of a merge. A folder that was behind a mark makes up to two more synced writes. An old copy sends its summaries to a peer once, and if that peer lacks some, it does not serve while the third is away.
After two lost disks, once the cluster has gone on, restoring one replica brings results back only if its backup has none of those four that the cluster lacks.

**Tests.** `Histories.*`, `test_a_backup_of_an_abandoned_history_is_set_aside`, `Witnesses.ALateNodeNeitherDeletes*` and `Witnesses.NorOneThatIsSubmitted*`.
