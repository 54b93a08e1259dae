# A memoised recursion whose entries did not fit took exponential time

Case: K21, from the manual's limits.

**How it showed.** At 16M, a recursion over the subsets of 18 items took 2 s, and one over 19 had not ended after 20.

**Cause.** Tables have half of the limit, and then drop entries that are needed again. Each such entry misses others in turn.

**Fix.** With room, one outermost call makes no entry twice. So once needed entries have been dropped, each such call counts its evaluations that had a miss of their own, and estimates its different keys
from the least 256. When the first number passes twice the second, its entries also go to the disk. At 16 times the second, it fails for memory. So it ends, within a fixed multiple of the look-ups that it needs.
A disk that was full or damaged makes the job start again, as for spilled data.

| Considered | Why not |
| --- | --- |
| Fail the job once its table has repeated much | It would also fail one whose table is merely a cache that is too small. Counting by outermost call tells them apart |
| Write entries out as they are dropped | A collection would rewrite a quarter of what is on the disk, and every cache would pay |
| A filter in memory | It takes 2 bytes an entry. An index of pages takes under one |
| Let `MemoBegin` find what a look-up had brought back | That passed for an evaluation, and was written again, until the disk was full |

**Cost.** A job without a disk that used to end after repeating itself over 16 times now fails. Tables still get no more than half of the limit, and no other node's disk.

**Tests.** `Memo.ARecursionWhoseEntriesDoNotFitEndsSoon`, `MemoOnDisk.*`, and for the other side `Memo.ACacheThatIsTooSmallFailsNoJob`.
