# The order of sparks

**Status:** in use. The manual has the present details.

**Problem.** A search that visits everything wants thieves to take the shallowest spark: few steals, and the long leaves
start early. A search for the first solution wants sequential order. `clique-first` at `large` finds its answer in the
ninth of 850 branches, so with the shallowest first its speedup cannot pass 9. The two programs differ only in whether
`sum` or `msum` reads the list.

**Prior art read.** The comments in YewPar's `DepthPool`: tasks are kept by depth, thieves take from the shallowest level and
the owner from the deepest, each level in order. Its skeletons know the depth. `par` does not.

## Finding sequential order

The order of creation is not enough. A list of sparks is needed oldest first, and the sparks of `b par (a pseq ...)` newest
first. The stack tells them apart: a spark made deeper is needed sooner, and at equal depth the older one is. So a spark
logs the stack pointer, one more store, and a rank is the list of (depth, serial) from the root.

## Four rules

Commit `3a1c25b` has all four, chosen by `LAZULI_STEAL_ORDER`, and `b18c3b6` keeps only rule 2.
Seconds on 32 nodes under `predict`, single runs on a loaded
machine, with the sparks made in brackets: these count the work done.

| A thief gets | `clique-first` medium | `clique-first` large | `clique-chain` medium | `sat` medium: steals |
| --- | --- | --- | --- | --- |
| 0. The shallowest | 1.86 (623k) | not run | not run | 1,406 |
| 1. The earliest | 0.67 (346k) | 12.2 (2,295k) | 4.1 | 4,438 |
| 2. The shallowest; a busy node also asks for sparks before its own, and runs those first | 0.64 (255k) | **5.0** (416k) | **2.7** | 2,432 |
| 3. The earliest that is worth 10 ms, else the shallowest | not run | 11.4 (2,050k) | 5.9 | 2,801 |

After the `medium` column I nearly kept rule 1, which is much simpler. It fails at `large` because a bad choice is never
undone: a thief that comes when the frontier has nothing to give takes a top-level branch, and then has seconds of useless
work. Rule 2 corrects itself, since that node keeps asking.

## What rule 2 cost the other searches

`semigroups` at `large` took 2.64 s, and for the last 22% of that one node worked alone. Reordering had put off a shallow
subtree that held a long sequential leaf. Never preempting a task that has made no sparks did not help, because the leaf was
reached later, inside a task that had.

I had assumed that nothing shows the kind of search before the answer is found. The results do. A search for the first solution
goes on only while its sparks come back empty-handed, with `Nothing`, `False`, `[]` or the same number; the others return
counts and structures. A node now asks for earlier work only while most of its results look empty, or after it has seen sparks
become garbage. A wrong guess costs time only.

| `semigroups` large, 32 nodes | Seconds | Speedup | Steals of earlier work |
| --- | --- | --- | --- |
| Always reorder | 2.64 | 22.7 | 3,804 |
| Reorder on evidence | 1.59 | 28.8 | 108 |

The seconds also differ by the machine's load; the speedups do not.

## Short searches

`clique-chain` is sixteen searches of 0.26 s each, and batches of 20 ms on 16 nodes are most of one. A batch of earlier work is now
a 48th of the time since the job began or last wasted a spark, from 3 to 20 ms. After waste, idle thieves also get the earliest
spark. The sparks made on 16 nodes fell from 1,307k to 675k (one node makes 307k), but the time only from 1.50 to 1.29 s, against
4.2 s on one node: each search must first spread a new lazy graph, at some 2,000 round trips. On `clique-first` medium with 32
nodes the sparks fell from 222k–451k to 170k–263k, against 126k on one node.

Giving idle thieves the earliest spark before any waste was seen, on the evidence of results alone, made no difference that I could
measure, and was dropped.

## Sparks that never end

Rank alone would let an endless early spark keep its node for ever. Plain time-slicing has its own cost: a node that starts
another spark whenever one has run long collects tasks, which cannot move, and 64 equal sparks end unevenly on 32 nodes. So a
task goes stale after 100 ms without a spark, but gives way only to sparks that are known to be much shorter. `badsparks` in
mode `held` then has a speedup of 28.8 on 32 nodes. At first it gave way entirely. But the longest leaf of a search looks just
like an endless one, and could be put off to the end, so stale tasks now keep half of the time.

Sparks that finish can fill memory too. With results of 2.4 MB made faster than `main` read them, a job that runs in 40 MiB under
`eval` failed under a limit of 100 MiB on four nodes. A node stopped starting sparks at three quarters of the limit, but it only
measured its live data after passing the limit. It now collects at three quarters.

## A long task made a node build the whole tree

`schedules` took 0.3 s at `medium` and 13.6 s at `large`. I first blamed kept work, which evaluates inputs in order to name them; with
that off it took 18.9 s. A log of every spark started showed the cause. At `large` a consumer runs for over 100 ms, so it goes
stale, and its node then starts the sparks that look shortest. Those were the producers of the tree, which only make more sparks. The
tree grew on one node, and its consumers were held there with it. Producers now go last in that case too (`9b0acd0`): 16.7 s became
3.9 s on 16 nodes, and 481 MB moved became 11 MB. Any rule with a fixed time in it needs a run at a size beyond that time.

## Finding the earliest work

`ASearchForTheFirstSolutionScales` asks for 8 times one node's speed on 16 nodes. It had once been replaced by a weaker case, after
it fell to 6.7. One seed says little, so the table has the median of 15 to 41 seeds of the same job: 338 ms on one node, with a limit of 42.6.

    predict --nodes 16 --slice 200 --nodes-per-machine 4 --round-trip 350 --seed N bench/workloads/clique/Main.hs -- first 200 50 11 1 2

| Step | ms | Kept |
| --- | --- | --- |
| Before: ask any node, and keep to one that gave | 52.0 | |
| Every message tells of its sender's earliest spare spark, and a thief asks for work before what it will reach in a round trip | 45.5 | Yes |
| Also give the earliest spark and not the shallowest that is early enough | 48.0 | No |
| Pass on what other nodes have told, as gossip | 44.2, against 43.4 without | No |
| An earlier spark preempts a task that has made no sparks | 43.3, against 44.9 | Yes |
| Lend the front of a list singly, since its sparks are the largest | 41.8, against 42.7 | Yes, in twos |
| Hold a list back until its creator has finished making it | 46.7, against 42.7 | No; not landed |
| Send demands 1 ms late; write back at the end of each batch | 42.0, against 41.6 and 41.4 | No |
| With the rules below | 43.1 (39 to 47) | |
| A fetch of a spark's input lists 256 neighbours, in up to 16 kB, and not 32 in 4 kB | 41.2 | Yes |
| And a node whose first spark waits for data starts no other for 4 ms | **40.8** (37 to 43) | Yes |
| Spread the job at its first spark, before that can be lent | 43.1, against 43.1 | No; not landed |

`dc7074c` has most of these, chosen by environment variables, and `0ba38c1` removes the losers. The test has its first case and limit
again. The median is 8.3 times, and the worst seeds are just under 8. A random search over twelve constants of stealing, 60 settings, moved the mean by under
1 ms for each. The last gain was at the start, where thieves fetched a table of 10 kB in seven round trips. Submitting and saving take 3.6 ms, and about 6 ms go by before the lazy graph has been built and fetched. After that 12 or
13 of the 16 nodes do useful work.

Real nodes showed what virtual time hid. Thieves that knew where the earliest work was took crumbs of 30 µs from it, and
`clique-chain` stole three times as many sparks. So only sparks of 250 µs are reordered. That made `clique-chain` worse again, 1.5 s
against 1.0 s: the mean of a depth had been set by the tiny last sparks of a list, no thief took such sparks, and so nothing corrected it,
while the root worked alone for 200 ms. A list's sparks now count as at least as long as their creator has run for each, and it takes 0.7 s.
My first version divided the list's age, which also made every preempted list look large. The second divided by the sparks entered and
not by all that had left, and cut a list of a million into tiny batches.

One result in three had to be non-empty to end the reordering. `knights`, whose counts are mostly 0, paid for that with 1,300 needless steals
and 5% of its time. It is now one in seventeen.

## Deeply nested searches

A search for the first solution, with sparks nested ten deep, gained only 1.3 to 1.5 from 4 threads to 32, with every thread busy. I wrote three such programs
(`bench/first`), and at first they all gained 5 to 6. I had guessed that the depth itself confused the ranks, and it does not. `tests/simulation/FirstLeaf.hs`
showed three causes once I varied how it sparks, and stretched its leaves with `--slice`. All figures are virtual seconds under `predict`, from single runs.

| Search | Cause | 1x4 | 1x32 | 8x4 |
| --- | --- | --- | --- | --- |
| `recursion 10 12 14 10000000`, slice 5,000 | Before: `mapM rpar` ranks its last spark first | 2.82 | 2.81 | 2.82 |
| | After: such a recursion counts as a loop | 0.72 | 0.13 | 0.20 |
| `loop 10 5 19 10000000`, slice 20,000 | Before: long leaves lose their ranks | 384 | 179 | 106 |
| | After: they keep them | 213 | 29 | 31 |
| `partition 15 36 2000 2`, slice 5,000 | Before, likewise | 153 | 130 | 32 |
| | After | 66 | 9.6 | 10.9 |

**Lists made by recursion.** Each spark of `mapM rpar` is one frame deeper than the last, just as in `b par (a pseq ...)`, where the deepest is needed first.
An exact cure would pass the stack's depth at `runEval` to `rpar`. It needs a new primitive, and misses a list that is made with `par`, so it was not built. The reader of
the log learns the code and the stride instead, from a recursion that returns past waiting sparks and turns to its first.

**Long leaves.** After 100 ms a task left the ranked band, and no earlier spark could displace it. This was again a fixed time that no test had passed. In an ordered search the
mark is now eight times the longest stretch that has ended. But a search that finds nothing looks the same, and strict order starts its last leaves late. So the
old mark returns when few sparks wait:

| Ranks are kept while so many sparks wait for each thread | Never (before) | 4 | **1** | 0 |
| --- | --- | --- | --- | --- |
| No solution, and some 250 leaves: 1x32, 8x4 | 16.2, 16.6 | 16.2, 17.2 | 15.6, 19.5 | 20.3, 23.3 |
| A narrow tree with a solution: 1x32, 8x4 | 42.5, 34.4 | 31.5, 27.0 | 18.4, 20.0 | 16.4, 17.8 |

That first tree was the only one of six without a solution that moved by over 3% at 0. With leaves of ordinary length, twenty workloads on 4x4 took the same time within 0.5%.

**Results that repeat.** IDA* returns the next bound in a constructor, which did not count as empty-handed. A constructor that holds the same numbers as the last one now does.
It gains little, since most of that search is needed: `fifteen 10 1` went from 0.072 to 0.067 on 8x4, and with long leaves from 251 to 235 on 1x4, but from 49 to 51 on 1x32.

**What is left.** After one search ends, its useless sparks rank before the next search's until a major collection finds them. Beside a table of 64 MB, four searches in a row gained
4.5 from 1x4 to 1x32, and 7.1 with no table. Ranking a task's newest list first would mend that, but would reverse `parBuffer`. It was not built.

## How soon useless sparks stop

`bench/useless.py` drops an endless tree of sparks, and reads from the trace when the last node stops. On 16 nodes it took 12 ms with
no live data, 24 ms with 240 kB a node, 264 ms with 2.4 MB, and longer than the job's remaining 660 ms with 24 MB. The target of 100 ms
is **missed** from about 1 MB. Only a major collection can show that an old thunk is garbage, and those get 1% of the time. To reach 100 ms with 24 MB
every job would have to spend a fifth of its time on them. No second design was built. One would be to trace only from the stack frames
that have been popped.
