# A sweep ran out of time, and starved its user's long job

Cases: worker-5, found by the workers' tester, and stress-6, by the tester of load. Both are models.

**How it showed.** Of 16 jobs without sparks on a node of four threads, ten failed a limit that each meets alone (worker-5). Beside a sweep of short jobs, the same user's
long job got 3% of the node, where a third was due (stress-6).

**Causes.** Lost time was divided by the node's cores, and not by those that the job wanted. As for the long job, the loan that puts a new job ahead of other users also put it ahead of its
own user's jobs, and each new job had its whole credit again.

**Fix.** Lost time is a part of what was wanted. The next job of each user is chosen first, and only then does a loan count. What new jobs run on credit raises the level
at which the next ones start, by the time that one of them has had.

**What failed.** Raising that level alone changed nothing, because of the loan.

**Cost.** In a sweep, short jobs share the node with the long one, so they end later.

**Tests.** `Shares.ANarrowJobLosesAllTheTimeThatItWaits` and `FairShare.ALongJobGetsAnEqualPartBesideASweepOfItsUser`.
