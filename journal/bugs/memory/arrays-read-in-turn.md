# Arrays that are read in turn are moved for each read

**Open.** Found by the tester of stalls, a model, as two jobs that gave no new output for over 100 s. Neither was seen to hang when it was run again.

| Job | Runs | Cause |
| --- | --- | --- |
| `Long.hs -- 17 9 739 9486`, on nodes of 24M and 32M | Ten gave the right answer, in 8 to 53 s | In the slowest, a full node fetched and shed about 5 MB every half second for 20 s, with under 1 ms of work in between. The tester's run had sent 3.6 GB in 833 fetches |
| `Trees.hs -- 5 8403`, on three nodes of 16M | Three were left to end, and failed for memory: after 123 s with no fault, and about 350 s with two, which includes a wait in the queue | It does not fit even in order. It has an array of 120,000 trees that point to each other at random, which is probably the dense graph that cannot spill. The job has up to six runs from `main`, and those with sparks collect for much of their time |

**Cause.** An array moves whole. A task that reads in turn from arrays that do not fit together brings one back for each read.
Note [Crawling] should give such a run up, but its count begins afresh whenever a relief leaves the node under seven eighths, as dropping a large array does.

| Considered, and not built | Why not |
| --- | --- |
| Count those reliefs too | The guard sees the same when a job scans more than fits, or reads one element of each of many arrays. Those would lose their sparks |
| Give the run up in any case | That helps only if the arrays fit without sparks. In the test below they do not |
| Read a part of a spilled array | Compiled code indexes an array with no test for missing parts |

**Test.** `Spilling.ArraysThatAreReadInTurnAreNotMovedForEachRead` is expected to fail. It sends 620 arrays for 600 reads.
