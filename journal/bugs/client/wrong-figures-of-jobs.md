# Wrong counts and a wrong order of jobs

Cases: promise-10, cli-6 and promise-4. Found by the testers of the manual's promises and of the command line, models.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `restarts` counted a root that died before it had chosen its snapshot (promise-10) | Every start was a restart until its root said otherwise | The start of a job that has a snapshot is a rollback until its root says otherwise | `StoppedJob.ARootThatDiesBefore*` |
| `usage` counted a job twice while it was deleted (cli-6) | One scan of jobs, and then one of tombstones | Each page has both, for one range of ids | `Usage.*` |
| A wrong clock reordered the queue of a user on a replica's machine (promise-4) | The client's clock chose between the first two replicas to answer, and was one of them | The third replica's does, as last heard in a merge | `Clocks.AWrongOneThatTheClientShares*` |

A replica that has not heard the third since its own start still has only the client's clock to choose with. Nothing else shows which of two clocks is wrong.
