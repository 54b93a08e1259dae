# After a drain a snapshot is one copy short

Open. Case resume-2, found by the tester of snapshots, a model.

**How it shows.** Ten machines have no `--snapshots`. The root's machine drains, and the job goes on from a snapshot that only one machine has. If that one is lost before the next snapshot, the job starts from `main`.

**Cause, as read.** `Keeper::spread` counts the writer's own disk as a copy even while it drains. `HandOver` would make one more, but skips the job as tended. `has_lone_copy` counts the leaver too, so `status` cannot warn.

**Test.** `test_a_snapshot_has_two_copies_after_its_root_has_drained` is expected to fail. It counts the machines that have files. It passes if the job is held during the drain.
