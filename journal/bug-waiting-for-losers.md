# `minimise` waited exponentially long for losers

Cases: core-21 and core-22, found by the core's tester; core-24, by the tester of their fix. Both are models.

| Case | How it showed | Cause |
| --- | --- | --- |
| core-21 | Four tiny searches, each needing the one before and with a loser that needs its own answer, idled a cluster for over 20 s. `eval` took milliseconds | A node looked for a cycle through an attempt only when its patience ran out. That is a whole turn, and turns had grown while the search waited for its predecessor |
| core-22 | One loser that never ends made a search of 100 nodes take minutes | The loser came first in every turn, and used it up. And each time that the wide search's ceiling overshot and met it, the next round was four times as long |
| core-24 | After the first fix for core-22 (ac70587), a search for a first solution never ended if that solution was slow to test | What had been overdue stayed last for good, in both searches, behind a huge subtree of the same cost |

**Fix.** An attempt is stuck as soon as its own wait closes a cycle. One whose cycle another task closes is looked at every 100 ms.

What has met an overdue node is left for last, for one turn of the deep search. The wide search, on which ending rests, always goes from the left. A round that both searches lose to such nodes is repeated at the same length, at most 1,000 times in a search.

| Seconds under `eval`, single runs on a busy machine, by the path's length | 10 | 100 | 3,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Before | 28 | Over 40 | | |
| Only the wide search gets another turn | 2.5 | 10 | 16 | Over 40 |
| That, and trouble goes last | 3.0 | 11 | 16 | Over 40 |
| **The whole round is repeated, and trouble goes last** | 5.0 | 4.7 | 4.7 | 11 |

Putting trouble last gains nothing unless the deep search gets its next turn soon. Only the last design was committed; the others differ from it in a few lines of `rounds`.

**Tests.** `test_core_21_*`, `test_core_22_*` and `test_core_24_*`, in `tests/cluster/open/test_searches.py`.

**Cost.** A search whose needed nodes are slower than a turn may repeat a round once for each quartering of its stride. A blocked attempt wakes its node ten times a second.
A plain path of 100,000 nodes, which is too deep for the first rounds, takes 1.0 s for 0.4.
A loser that never ends still costs some seconds, where GHC's version never enters it.
