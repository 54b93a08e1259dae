# How far a job has got

**Status:** in use. It misses its target: see the figures.

## The problem

With nested sparks, an 88 s count showed "10 of 24", "2 of 12" and "852 of 867" sparks done, and never an estimate. The target was a time left within a factor of two, from a fifth of the way on, for nine of ten counting searches.

## The options

| Design | Verdict |
| --- | --- |
| The root watches its own lists | Not built. A stolen spark counts for nothing until it ends, and the first few are most of the job |
| Each maker keeps weak pointers to its sparks, and the root joins their reports into a tree | Not built. Every collection would sweep them, and a report cannot hold all the tasks of 10,000 cores |
| Count weight as it is finished | Not built. It needs a step for each spark that its maker enters, and a repair or a rollback counts work twice |
| **A weight in each rank, and nodes add up what is left** | Chosen. Ranks already travel with loans and snapshots. The cost is a division for each list that outlasts its run |

We had not foreseen that the first spark of the outermost list is stolen, and divided further, before the second is made. Hence the corrections of Note [Weights].

## From weight to time

Recorded weights of 27 runs were replayed against each rule. The figures are sums over the runs, of the part of the time with an estimate within twice, and with a worse one.

| Rule | Within twice | Worse |
| --- | --- | --- |
| The rate since the start | 11.5 | 7.9 |
| The rate in the last half | 11.5 | 8.7 |
| **Their mean, unless they differ threefold, or nearly all or none of the weight has gone** | 11.4 | 5.3 |
| The same, but the best fit of a power of the weight, for lists whose elements shrink | 5.1 | 12.1 |
| That fit only if it halves the error | 10.2 | 6.9 |

## Figures

`bench/progress.py`, with two nodes of two threads on one core, single runs of 3 to 27 s. Names with a star were not among the replayed runs.

| Counting searches | Within twice | No estimate | Worse |
| --- | --- | --- | --- |
| queens, sat, latin, walks*, extensions*, rosters* | 88 to 100% | 0% | 0 to 12% |
| colouring, knights, tiling | 25 to 47% | 0 to 27% | 47 to 59% |
| semigroups, egyptian, unbalanced, bgenus* | 0% | 100% | 0% |
| clique-count, beaver, syndrome* | 0 to 2% | 10 to 57% | 43 to 88% |

That is six of sixteen. Of nine other searches, five were within twice for 68 to 100% of the time, and four had no estimate.

What stands in the way is that sparks run in order, so what has ended is no fair sample of what is left. In clique-count the first 29% of the weight takes 90% of the time, at a rate that is steady for long.
In semigroups, one thread still has over 99.5% of the weight after nine tenths of the time. No rule on this signal mends those. Running a few sparks early, chosen at random by weight, should mend the first kind. It changes the schedule, and was not tried.
