# Want of memory was kept as a value, and failed jobs that fit

Cases: node-3 and node-6, found by the node tester; review-3, by the reviewer of the code; client-6, by the client tester; core-6, by the
core tester; K34. All are models.

**How it showed.** Jobs that `eval` finishes failed with "out of memory": beside a spark that nothing demanded, or seconds after a
neighbour had gone.

| Case | Cause | Fix |
| --- | --- | --- |
| node-3 | Ending a hoarder failed all its thunks, even a small shared one that it was in the middle of | It is ended from the outside in, and its inner frames become a dormant task: Note [Eviction] |
| client-6, review-3 | The root asked whether the job was crowded when `main` met the failure, not when the task was ended | A run that has lost a task in a crowd stays crowded, so it is queued again |
| node-6 | Objects that are born old were charged to no task | They are charged to the task that ran |
| core-6 | A task's hoard counts from its last spark, and what its sparks make is not in it | Above seven eighths of the limit every speculative task is parked, whatever the counts say |
| K34, and whatever else | No count shows all that sparks cost: their results, copies, and thunks that they have used up | A run that has made a spark and ends for memory is repeated once, with all sparks dropped. Only that run can fail the job |

**Tests.** `tests/cluster/open/test_want_of_memory.py`. The cases of undemanded work also assert that there was no restart, so that the last
rule cannot hide them. The failure of a `dag` under 20M, which K34 was first seen as, has not been repeated.

**What was considered.** Running an ended spark again when it is demanded. A blackhole has lost its variables, and a copy of the thunk
would pin the head of every stream that a spark reads.

**What failed.** Ending small undemanded tasks too, until the job fitted. A search without a base case then lived at its limit for many
seconds, and the churn took its process to 750 MiB under a limit of 512.

**Cost.** A parallel job that really needs too much is run a second time, at the speed of one thread, before it fails.
