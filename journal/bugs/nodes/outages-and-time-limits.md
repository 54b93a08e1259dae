# Outages failed healthy jobs

Cases: stress-2, data-4 and operator-3. Found by the testers of faults under load, of stored data and of an operator's work, models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A root that had been cut off failed the job "out of time" when it returned (stress-2) | It counted on while alone, and the store took an outcome from any root | It counts only while it is joined to a replica that has a peer. The store refuses a cluster's failure from a root that has been replaced |
| Of two jobs that waited for one chunk, the second failed (data-4) | Only the job that had made the request counted as waiting | Each does. So does a root that waits for its list of snapshots |
| "The job no longer compiles", beside one replica with little memory (operator-3) | That replica gave the job up alone | It asks both peers, and leaves the job to them unless both refuse too |

**Cost.** A job can pass its time limit by as long as the store has no majority. One that really no longer compiles stays queued while a replica is away.

**Tests.** `CutOffRoot.*`, `StoppedJob.ARootThatHasBeenReplaced*`, `DataCache.*` and `OddReplica.AJobIsGivenUp*`.
