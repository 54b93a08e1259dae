# Losers of `minimise` exhausted memory, hung the search, or starved others

Cases: node-10, found by the node tester; scale-6 (K22), by the scale tester; core-1 to core-5, by the core tester. All are models.

| Case | How it showed | Cause |
| --- | --- | --- |
| node-10, scale-6 | A loser that asked for a huge array, or allocated without end, failed the job | The search forced an attempt that had run out of memory, and the guard never ended an attempt |
| core-1 | A loser in a lazy field ran on after the search, until memory was full | Urgency was lent until the blackhole's update, even when the waiting attempt had been given up |
| core-4 | A sparked search that `main` needed was starved by such losers | An attempt kept the urgency that its attempter had at its start |
| core-5 | An undemanded search filled memory | Attempts were never parked |
| core-2 | A loser that itself called `minimise` hung the search | An attempt that waited for one of its own had no deadline |
| core-3 | A search that needed its own answer hung, where GHC says `<<loop>>` | Its attempt was overdue for ever |

**Fix.** A claim now belongs to the waiter. It follows the waiter's urgency, ends with the wait, and also leads from an attempter to its
attempt (`src/sched/local/claims.cc`). Attempts are parked and ended like other tasks, under `eval` too, and every wait of one has a deadline.

An attempt that is out of memory, or waits for itself, is *stuck*. Its node counts as a solution with a mark. If that key wins, no solution
comes before the node, so the search is repeated and evaluates it with no attempt. It then fails, or turns out to fit.

Across nodes, a probe follows a task into its attempt. In a cycle through an attempt, that attempt is stuck, and only a cycle with none is `<<loop>>`
(`src/graph/protocol/cycles.h`).

Counting such an attempt as overdue would never end if the node is needed. Counting it as failed would fail the job when the shortage was
another task's doing, or when the cycle ran through another search's loser.

**Tests.** `tests/cluster/open/test_searches.py` and `test_want_of_memory.py`; `tests/cluster/test_cycles_through_searches.py`; `DormantTasks.DemandReachesAnAttemptThatIsUnderWay` and
`OneThatOnlyAnOverdueAttemptWaitsForSleepsAgain`.

**Cost.** A search is repeated for each stuck node that it needs.

**Left.** A demand that has gone to another node is not withdrawn, so a loser there can cost time, or a run without sparks.
