# A job that fits on one node thrashed on several

Cases: core-13 and core-16, found by the core's testers, both models.

**How it showed.** After a small `parMap`, `main` builds a map with random keys that fills 79 to 88% of the limit. One node takes 2 s. Four took
83 s, deposited 550 MB in each of two runs, and failed with "out of memory". Look-ups in a map of that size, which nothing changed, took over two minutes.

**Cause.** Over three quarters a node deposited, and dropped all its copies, however well the job would fit. Its tasks fetched it all back. The run without sparks deposited too.

**Fix.** A node deposits only at its limit. Until then it keeps its copies too, if its own tasks reach half the limit. A run without sparks deposits nothing.
The two jobs take 1.3 s and 3 to 5 s.

| Tried | Why not |
| --- | --- |
| Depositing at fifteen sixteenths | The tables of addresses took core-16 past that |
| Waiting until the limit is passed | The heap grows between two steps, so `SkewedHeap` passed it by 2 to 10% |
| Keeping every copy until the limit | Those that only garbage cycles held kept nodes over three quarters, and they started no spark |

**Cost.** A node starts no spark over three quarters, and suspends speculation over seven eighths. A job that outgrows a node now spends the last quarter so, as it would on one node.
One that stays at that size has a single thread there. A node of 64M that deposits peaks at 170 MB resident, where it took 152.

**Left.** A task that keeps going over more than fits on its node is still slow. `Deposits.ATaskThatRevisitsItsDataFetchesLittleMoreThanItReads` is expected to fail.
Dropping only the newest copies was tried on `tests/simulation/Revisit.hs`, with 20,000 reads of 8 kB under 32M, and was not kept:

| Data | All copies dropped | The newest half | The newest 15% |
| --- | --- | --- | --- |
| 1.05 times the limit | 8.5 s, 1.8 GB sent | 4.2 s, 0.8 GB | 2.5 s, 0.4 GB |
| 1.45 times | 15 s, 2.9 GB | 19 s, 2.6 GB, and a restart | 17 s, 2.7 GB |

A miss fetches over 100 kB, and every few misses take a major collection. Both would have to change. Data that fits only without the tables [no longer crawls](crawling-at-the-limit.md).

**Tests.** `test_core_13_*` and `test_core_16_*` in `tests/cluster/open/test_want_of_memory.py`.
