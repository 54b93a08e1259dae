# Going back to a snapshot repeats the job's log

Open. Case core-3, found by the tester of the core, a model.

**How it shows.** After a hold, a drain, a root's death or `resume`, the log has every line from before the snapshot once more, though none was evaluated again. The output stays right.

**Cause, as read.** Two mechanisms each keep the old log. `NodeLink` puts the earlier run's log, from the lease, in front, and `SnapshotSeam::on_restored` appends the one that the snapshot holds.

**Test.** `test_going_back_to_a_snapshot_does_not_repeat_the_log` is expected to fail. It passes without the hold.
