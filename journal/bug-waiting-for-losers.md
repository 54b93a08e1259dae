# `minimise` waited exponentially long for losers

Cases: core-21 and core-22, found by the core's tester; core-24 and core-27, by the tester of their fix. Both are models.

| Case | How it showed | Cause |
| --- | --- | --- |
| core-21 | Four tiny searches, each needing the one before and with a loser that needs its own answer, idled a cluster for over 20 s. `eval` took milliseconds | A node looked for a cycle through an attempt only when its patience ran out. That is a whole turn, and turns had grown while the search waited for its predecessor |
| core-22 | One loser that never ends made a search of 100 nodes take over 15 minutes | Each time that the wide search's ceiling overshot and met it, the next round was four times as long |

**Fix.** An attempt is stuck as soon as its own wait closes a cycle. One whose cycle another task closes is looked at every 100 ms.

When both searches have lost their turns to overdue nodes, the wide one takes further turns of the same length, at most 64 in a round.

**What failed.** A first design also left whatever had met trouble for last, and repeated the whole round (ac70587). It was quicker on core-22, and broke plainer searches twice:

| Case | How it showed | Cause |
| --- | --- | --- |
| core-24 | A search for a first solution never ended if that solution was slow to test | It stayed behind a huge subtree of its own cost. bdde069 restored the order after one turn |
| core-27 | An ordinary infinite tree took minutes for 3 s | The deepest path came last at each level, so it was in the spark's report, which is copied at each level |

So the order is never changed: both searches go from the left.

| Seconds under `eval`, single runs on a busy machine, by the length of core-22's path | 10 | 100 | 3,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Before | 28 | Over 900 | | |
| **The wide search takes further turns** | 2.7 | 10 | 16 | 55 |
| That, and trouble goes last | 3.0 | 11 | 16 | Over 40 |
| The whole round is repeated, and trouble goes last (ac70587) | 5.0 | 4.7 | 4.7 | 11 |

**Tests.** `test_core_21_*`, `test_core_22_*`, `test_core_24_*` and `test_core_27_*`, in `tests/cluster/open/test_searches.py`.

**Cost.** A search whose needed nodes are slower than a turn may spend a further turn on each quartering of its stride. A blocked attempt wakes its node ten times a second.
A loser that never ends still costs a turn each time that it is met, where GHC's version never enters it.
