# Jobs were started where they could not run

Cases: scale-2, client-15, client-8, K26. Found by the testers of scale and of the client, models.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| scale-2 | After a restart of everything, all jobs went to the first node that joined | A job with a lease took any node | For up to 30 s, while nodes that had roots are missing, such a job waits for a free thread. One replica places them all |
| client-15 | One small node failed most of a sweep | A job's size was cut down to each node's limit, so it fitted everywhere | It is cut to the largest node's. A job that fills its root's node starts again on a larger one |
| client-8 | Beside a deep recursion, a job was restarted 20 times in two seconds | The node counted stacks, and the queue did not | A job that has run short goes by the node's own count |
| K26 | A job failed the twentieth time that it was crowded out | A fixed bound | There is none. Its restarts are paced like any others |
| K26 | Jobs that overlapped kept a large one out for ever | Nothing kept room for it, since a neighbour may never end | Others are held back only while young jobs are in its way: [a rule of age](../../room-by-age.md) has since replaced that |
| K11 | On record: a node holds about 1,500 jobs, and nothing keeps further ones from it | That figure is out of date. A node of one thread ran 3,000 endless jobs in 505 MB, and restarted none | The queue gives a node no more than those 3,000 |
| By reading | One node on which nothing could start failed healthy jobs, after 16 starts there | It had the fewest roots, so it was chosen every time | The lease lists where starts have failed, and the node with the fewest comes first |

**Tests.** `test_scale_2_*`, `test_client_15_*`, `test_client_8_*`, `Queue.K26*`, `WholeNode.*`, `KeepingRoom.*`, `Roots.ANodeOnWhichNothingCanStartFailsNoJob`.

**Cost.** If a node with a root does not come back after a restart of everything, jobs beyond the free threads start 30 s late.
While room is kept, no user's long jobs start anywhere, for at most as long as the large job has waited. Keeping only one node was rejected: a job with sparks is on all.
A program that the queue has never seen has no known size, and can still crowd the large job out once.
