# A death restarts a job whose long list keeps changing its tail's field

Case: core-30. Found by the core's tester, a model. **It is open.** No result changes.

**How it shows.** A spark returns a list of 25,000 cells with lazy elements, whose constructors have their tails in different fields. The death of its node started the job again 9 times in 10.

**Cause.** A route takes a link for each run of one field, and `Routes::extend` drops one of 4,096 links. So nothing further down such a list can be repaired.

**Tried.** The limit was removed. The tester's program then restarted after 0 of 9 kills, where it had after 7, and took about as long. But two other programs did worse:

| Program | With the limit | Without |
| --- | --- | --- |
| 200,000 such cells, read in a scrambled order after the death | A restart, and 4.0 s in all | Passed its limit of 40 s. The waypoints cover 32,768 links, so most elements walk from the head |
| A stream of 10 million such cells, on nodes of 100M, with no fault | 2.4 s | Ran out of memory, since its route grows for ever, and started again without sparks |

A limit in proportion to memory, with more waypoints, would mend those two. It would still leave each request that waits for the recipe with a path of its own, of 16 bytes a run, which no limit counts. And a
route that passes another node is sent whole for each element. A restart keeps finished work, and costs less than either, so the limit stays.

**Test.** `test_core_30_*`, which is expected to fail.
