# One replica stopped a job at every start

Case: record-1, and a lead beside it. Found by the tester of clients' records, a model.

**How it showed.** A job was released while one replica was cut off from its peers. That one stopped each new root, and the job never ended. A cancellation that only it had did the same.

**Cause.** A replica sent `stop_root` on the strength of its own records.

**Fix.** It first reads the hold or the outcome from a majority, and writes it back. If it cannot, the root's next report has it try again. The rows of a sweep are shown as held by a majority's records too.

**Tried.** Having the node count two replicas' stops. Two that are behind in different ways could agree, and a root that reaches one replica could not be stopped.

**Tests.** `FinalSteps.AReplicaThatMissedAReleaseStopsNothing`, and the two after it.

**Cost.** A stop comes three round trips later. A saved job's root is no longer sent one at all.
