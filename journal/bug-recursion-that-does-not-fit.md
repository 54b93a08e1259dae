# A memoised recursion whose entries do not fit takes exponential time (open)

Case: K21, from the manual's limits.

**How it shows.** At 16M, a recursion over the subsets of 18 items takes 2 s, and one over 19 has not ended after 10.

**Cause.** Tables have half of the limit, and then drop entries that are needed again.

Seconds of processor time under `eval`, in single runs:

| Items | 1G | 16M | 8M |
| --- | --- | --- | --- |
| 17 | 0.6 | 0.7 | 1.6 |
| 18 | 1.1 | 3.6 | Stopped after 20 s on the clock |
| 19 | 1.4 | Likewise | Likewise |

**Not fixed, and no fix was built.**

| Considered | Why not |
| --- | --- |
| Fail the job once it has repeated much | It would also fail one whose table is merely a cache that is too small, and which ends today |
| Put dropped entries on the disk, with a filter in memory | The filter takes about 2 bytes an entry, so it puts the cliff off by three or four items. A job with a small `--memory`, like the test's, has no disk |

The two together may do: the disk first, and a failure only once that is full.

**Test**, expected to fail: `Memo.ARecursionWhoseEntriesDoNotFitEndsSoon`.
