# Prefetching, cut-offs and `dropWhile`

**Status:** all three are in use.

**Problem.** Profiles of tree searches showed three costs that have nothing to do with the search. Allocation misses the caches in a large nursery. The sequential
side of a cut-off makes the thunks that only the parallel side sparks. And `dropWhile` stops a pipeline from fusing.

**Method.** The machine was crowded, so each pair of builds ran at once on one core, with one thread, and processor time was compared. Ratios are the time after over
the time before, for each change by itself. The sizes were small: most runs took 0.05 to 2 s.

| Change | Programs | Ratio |
| --- | --- | --- |
| Prefetch 2 KiB ahead of each allocation, with nurseries of 16 MiB | 12, one run each | 0.96 in the mean, from 0.88 to 1.01 |
| The same, with the small nursery that one thread gets | 28, one run each | 1.005, from 0.98 to 1.04 |
| A cut-off's sides get their own copies of bindings | `apollonian`; `graceful` | 0.75, with 380 MB of allocation gone; 0.77 |
| The same | The other 15 of 186 whose code changes | 0.98 in the mean. Several runs are too short to tell |
| `dropWhile` fuses with a list that is made for it alone | `chains`, the only one of 48 whose code changes | 0.45 |

An earlier prototype of the prefetch gave 0.94 on eight threads, for programs that allocate much. It has not been timed on 32.

**Options that were left.**

- A `dropWhile` that always fuses copies the rest of a stored list, which makes a tokeniser quadratic. So the optimiser picks the fusing version only where it sees the list being made.
- Giving `null` its own copy of a list gave 0.77 on `snakes` in a prototype. It searches twice for the first item, which breaks the rule that a binding's work is done once.
