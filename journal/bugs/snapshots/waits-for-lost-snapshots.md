# A job waited for a snapshot that could never be read, and the wait counted against its limit

Cases: admin-2, found by the operator's tester, and snapshot-2, found by the snapshots' tester. Both are models.

**How it showed.** After `rekey` (admin-2), or a restore of the replicas to a time at which it ran, a job waited for as long as it had run, and failed "out of time". So did one whose folder was only mounted late (snapshot-2).

**Cause.** A job's folder that was absent could be gone or only unmounted, and was taken for unmounted. The meter charged all of a root's time.

**Fix.** A snapshot's record names its key and its release, so another of either passes it over at once, with a line in the log. Each folder has a random mark, and a file that is absent beside its mark has gone. The time until a snapshot is loaded is not charged.

**What was considered.** The cluster's folder is no evidence: another job makes it on the bare mount point. An inode's number differs between clients of some file systems, and can be equal on two.

**Cost.** An empty hidden folder in each folder of snapshots.

**Tests.** `Restores.AJobWhoseFilesWereSwept*`, `AnotherFolder*`, `ASnapshotOfAnotherRelease*` and `AWaitForTheFolder*` in `progress_test`; `test_a_job_does_not_wait_for_the_files_of_a_replaced_key`.
