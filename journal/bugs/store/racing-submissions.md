# Submissions at once pass the limit of unfinished jobs

Open. Noticed by the store's tester, a model.

**How it shows.** Eight clients of one user submitted without pause to a cluster with no node. It took 1,004 jobs, where the limit is 1,000. Nothing is lost, and later submissions are refused.

**Cause.** A replica counts the jobs that it knows, and then proposes the new one. Those that are being decided at that moment, there or at a peer, are not counted.

| Way out | Why it was not built |
| --- | --- |
| Count this replica's own submissions that are under way | Clients spread over three replicas, so the limit is still passed |
| Propose, count again, and withdraw | A proposal that may be stored can be chosen at any time, so its job cannot be refused: a refused job must never run |
| Agree on one of 1,000 places first | A new kind of record, a further synced round for each job, and a sweep for places whose client has gone |

**Test.** `Sharing.SubmissionsAtOnceDoNotPassTheLimitOfUnfinishedJobs` is expected to fail.
