# `minimise` waited exponentially long for losers

Cases: core-21 and core-22, found by the core's tester; core-24, core-27, core-28 and core-29, by the tester of their fix. Both are models.

| Case | How it showed | Cause |
| --- | --- | --- |
| core-21 | Four tiny searches, each needing the one before and with a loser that needs its own answer, idled a cluster for over 20 s. `eval` took milliseconds | A node looked for a cycle through an attempt only when its patience ran out. That is a whole turn, and turns had grown while the search waited for its predecessor |
| core-22 | One loser that never ends made a search of 100 nodes take over 15 minutes | Each time that the wide search's ceiling overshot and met it, the next round was four times as long |
| core-28 | The same, if the deep search was busy with ordinary losers: 180 s for 32 needed nodes | The first fix gave a further turn only if both searches had met an overdue node |
| core-29 | 31 needed nodes beside a large losing subtree took 0.4 s, 28 s or over 100 s, as costs stepped by 1, 10 or 1,000 | The same, with no overdue node at all |

**Fix.** An attempt is stuck as soon as its own wait closes a cycle. One whose cycle another task closes is looked at every 100 ms.

After any overshoot the wide search takes a further turn of the same length, at most 64 in a round. core-28 then takes 12 s, and core-29 about 1 s at each step.

A pass has overshot if it has visited 16 times as many nodes as the last, and some more. That slack was 100,000 nodes, which only a turn of many seconds
covers if nodes are slow. It now falls to a quarter with each round.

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

**Tests.** `test_core_21_*`, `test_core_22_*`, `test_core_24_*`, `test_core_27_*` and `test_a_large_subtree_that_loses_*`, in `tests/cluster/open/test_searches.py`.

**Cost.** A search whose needed nodes are slower than a turn, or suddenly many, may spend a further turn on each quartering of its stride.
`tsp 17 1`, `jobshop 9 6 2` and `maxclique 180 80 1` allocate within 1% of what they did. A blocked attempt wakes its node ten times a second.
A loser that never ends still costs a turn each time that it is met, where GHC's version never enters it.
