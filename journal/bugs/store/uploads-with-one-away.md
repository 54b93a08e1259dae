# With one replica away, no abandoned upload was pruned

Case: record-10. Found by the tester of clients' records, a model.

**How it showed.** `prune` exited 0 and left an upload that was two days old, which the manual says that it deletes.

**Cause.** [An earlier fix](job-without-input.md) made every sweep look at all three replicas, since a job's record could be on the absent one alone.

**Fix.** That is so only for releases that wrote the record without first proposing it to a majority. A later upload, which has witnesses, is swept at the age of a day after a certain merge from a majority.

**Tests.** `Agreement.AnUploadThatIsADayOldIsSweptWithAReplicaAway`, and `Agreement/CutShort.*`, whose sweeps now act.

**Cost.** Uploads of 0.3.0 or before still wait for all three.
