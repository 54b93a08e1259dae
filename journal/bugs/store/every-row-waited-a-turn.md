# Every row waited for a replica that could not start it

Case: record-4. Found by the tester of clients' records, a model.

**How it showed.** With one replica cut off from the nodes, 200 rows took 69 s instead of 1.

**Cause.** The others gave a job's coordinator a second to start it, anew for every row and job.

**Fix.** A replica that is seen to miss its turn goes last for 30 s (`services/turns.h`). That needs no knowledge of why, so it covers a stalled disk too.

**Test.** `FinalSteps.AReplicaThatCannotReachTheNodesHoldsUpOnlyTheFirstJobsThatItAcknowledges`.

**Cost.** While the fault lasts, some jobs wait a second every 30 s.
