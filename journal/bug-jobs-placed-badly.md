# Jobs were started where they could not run

Cases: scale-2, client-15, client-8, K26. Found by the testers of scale and of the client, models.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| scale-2 | After a restart of everything, all jobs went to the first node that joined | A job with a lease took any node | For up to 30 s, while nodes that had roots are missing, such a job waits for a free thread. One replica places them all |
| client-15 | One small node failed most of a sweep | A job's size was cut down to each node's limit, so it fitted everywhere | It is cut to the largest node's. A job that fills its root's node starts again on a larger one |
| client-8 | Beside a deep recursion, a job was restarted 20 times in two seconds | The node counted stacks, and the queue did not | A job that has run short goes by the node's own count |
| K26 | A job failed the twentieth time that it was crowded out | A fixed bound | There is none. Its restarts are paced like any others |

**Tests.** `test_scale_2_*`, `test_client_15_*`, `test_client_8_*`, `Queue.K26*`.

**Not done.** K26 also says that a job which needs nearly a whole node waits while others hold the rest. Reserving a node for it would make every later job
wait behind a neighbour that may never end, so it still waits.

**Cost.** If a node with a root does not come back after a restart of everything, jobs beyond the free threads start 30 s late.
