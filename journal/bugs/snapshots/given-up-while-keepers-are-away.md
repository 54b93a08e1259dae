# A job gives up snapshots that its machines still have

Open. Cases resume-3 and resume-5, found by the tester of snapshots, a model.

**How it shows.** Without `--snapshots`, a job starts from `main` though no disk was lost, and its log says that a part "is on the disk of no node that is here".

- resume-3: a held job is released while the machines that have its snapshot are still handing it over.
- resume-5: all machines restart, and one that has no copy is back 8 s before the others.

**Cause, as read.** `policy::patience_with_keepers` waits for a quarter of the job's time, or 3 s, and the snapshots are then passed over for good.
In the first case there is a second cause. A draining node leaves the members at once, and `Partners::likely_keepers` asks only members, even if the part's record names that node.

**Tests.** Both are expected to fail. `test_a_job_waits_for_a_snapshot_that_is_being_handed_over` passes if the job is released after the hand-over.
`test_a_job_outlives_a_restart_of_all_machines_though_one_is_early` passes if that machine comes last. It keeps the others away for 45 s at most, so a fix must wait for that long.
