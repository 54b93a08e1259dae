# A job that ran out of memory went between a small and a large node for ever

Case: stall-1. Found by the tester of stalls, a model.

**How it showed.** With no fault, on nodes of 64 and 96 MB, a leaking job with both limits at 15 s was still running after 200 s and 76 rollbacks.

**Causes.**

- Only a run from `main` that had room may fail a job or ask for a leaner run. The small root queued the job, and the large one went on from a snapshot,
  so its run was only a trouble. The need for a larger node was not forgotten. But a job that starts again still counts as a tenant of its last node,
  so it seemed to fit nowhere, and went to the node with the fewest roots: the small one. A node that an older job crowds could play that part too.
- `requeue` cleared all that the job had spent, on purpose, since being crowded out is not its doing.

**Fix.** A job that has run short keeps its node for the runs that follow a trouble or a request for a leaner run (`Root::keeps_room`).
So it goes through the same few runs as on equal nodes. After a death, a failed start, a hindrance or a slow root, the queue chooses as before.
`--cpu-limit` now counts runs that ran short, to their ends.

| Not taken | Why |
| --- | --- |
| Leave the job's own bytes out of the tenancy | A large node that cannot start workers would be chosen 16 times, and the job given up, though it might fit a smaller one |
| Count those runs against `--time-limit` too | It leaves out outages and time lost to the user's own jobs |

**Cost.** A job that is crowded out needs a `--cpu-limit` that covers the work that it repeats. One that runs again for a lost result still has its limits anew.

**Tests.** `UnequalNodes.*` in `memory_test`, and `Queue.TheLimitOnProcessorTimeCountsRunsThatRanShort`.
