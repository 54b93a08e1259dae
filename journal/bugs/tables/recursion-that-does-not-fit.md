# A memoised recursion whose entries did not fit took exponential time

Cases: K21, from the manual's limits, which is **partly open**; and parcel-1, which an attempt caused, and which the core's tester, a model, found.

**How it showed.** At 16M, a recursion over the subsets of 18 items took 2 s, and one over 19 had not ended after 20.

**Cause.** Tables have half of the limit, and then drop entries that are needed again. Each such entry misses others in turn.

**Fix.** With room, one outermost call makes no entry twice. So once needed entries have been dropped, each such call counts its evaluations that had a miss of their own, and estimates its different keys
from the least 256. When the first number passes twice the second, its entries also go to the disk.

| Considered | Why not |
| --- | --- |
| Fail the job once it has repeated itself 16 times | Built in c29ca8b8, and undone. It failed a job of 4 s whose loop was inside the outermost call (parcel-1), and a small recursion that had ended in 1.2 s |
| Write entries out as they are dropped | A collection would rewrite a quarter of what is on the disk, and every cache would pay |
| A filter in memory | It takes 2 bytes an entry. An index of pages takes under one |
| Let `MemoBegin` find what a look-up had brought back | That passed for an evaluation, and was written again, until the disk was full |

**Still open.** Without a disk, or with entries that outgrow it, the time is still exponential. Tables get no more than half of the limit, and no other node's disk.

**Cost.** A write for each entry of such a call. One cache-like job took 24 s, against 15 s before, in one run each on crowded cores.

**Tests.** `MemoOnDisk.*`, and for the other side `Memo.ACacheThatIsTooSmallFailsNoJob`. `Memo.ARecursionWhoseEntriesDoNotFitEndsSoon` and `MemoOnDisk.ARecursionThatOutgrowsItsDiskToo*` are expected to fail.
