# Full replicas forgot a job that had not been saved

Case: record-11. Found by the tester of the store's fixes, a model. [The fix for full disks](full-disks.md) brought it.

**How it showed.** Only one replica had room for a job's outcome. It went down with the job's node, and the job then never ran again, even once the others had room.

**Cause.** A full replica is told of outcomes that it cannot store, so that its queue moves on. It dropped the job for good, though the outcome had one copy.

**Fix.** A replica that has dropped a job on another's word loads its unfinished jobs again when it has room. It reads each from a majority before it starts one.

**Test.** `FullDisks.SuchAJobRunsAgainIfThatReplicaAndItsRootGoDown`.

**Cost.** One scan of the jobs when room returns.
