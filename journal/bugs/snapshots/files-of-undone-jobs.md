# The snapshots of a job that a restore had undone were never removed

Case: upgrade-3, found by the tester of upgrades, a model.

**How it showed.** A job came after the backups, and all three replicas were restored. Its files stayed in `--snapshots` for good.

**Cause.** A folder went only once its job was known to have ended, and the store knew nothing of this one.

**Fix.** The store notes when it first finds for certain that the job has no record. The files go a week later, as those of a stopped job do.
To remove them at once would harm an operator who goes on to restore a newer backup, or who tries a backup on a copy of the cluster with the same folder. So the case's script, which waits 90 s, cannot judge.

**Cost.** One empty record for each such job.

**Test.** `ShortReplica.LetsTheFilesOfAnUnknownJobGo*`.
