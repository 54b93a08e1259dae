# A leak waits for ever for a disk that it fills itself

Found by the author of [room by age](../../room-by-age.md) and by the tester of that change, models. **Open.** 0.9.0 did not have it.

**How it shows.** The disk has less free than the allowances of the machine's nodes together, and a job leaks. It fills the disk, waits, and starts again each minute. Its time limit stands still, and it keeps its age, so it crowds younger jobs.

**Cause.** A job now waits for a full disk for as long as that lasts, where 0.9.0 failed it after five tries. A run knows only its own file, so the same job's file on a sibling node counts as another's.

**Why the change stays.** The old bound failed healthy jobs for good during a passing fault. This one shows in `status`, and `cancel`, `--memory` or `--cpu-limit` ends it.

**To try.** Count a job's files on all nodes of a machine as its own, and take the room that was free when the run began as its allowance, if nothing else has grown since. It has no test yet: the simulator's nodes do not share a disk.
