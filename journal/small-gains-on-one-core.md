# Small gains on one core

**Status:** in use, but for the rows that say otherwise.

**Problem.** Lazuli took about three times as long as C++ on tree searches. Profiles showed lists that do not fuse, thunks that only the parallel side of a cut-off needs, short sorts, and paths of maps that are copied for nothing.

Ratios are processor time after over before, for each change by itself. Both builds ran at once on one core of a crowded machine. Equal builds mostly agreed within 1%, but runs under a second can be off by a tenth or more.
The means are of 19 blind programs, whose profiles I had read, of 38 from `bench/seen` and `bench/searches`, and of 41 from `bench/ordinary`. Three of the 38 ended at once, since I gave them bad arguments.

| Change | Means | Most moved |
| --- | --- | --- |
| Each side of a cut-off gets its own bindings (bc1474a8) | 0.98, 0.98, 1.00 | `apollonian` 0.66, `graceful` 0.83 |
| Prefetching 2 KiB ahead of the allocation pointer (f4f180f5). Removed again | 0.99, 1.02, 0.99 | No gain on 32 threads either, once they had [edens](edens.md) |
| `dropWhile` fuses with a list that is written as its argument | Only two programs change | `chains` 0.39, `folding` 0.98 |
| Up to 64 machine words are sorted by insertion (8c4a2875) | 0.97, 1.00, 1.00, with the next row | `bisection` 0.71, `containers` 0.80, `qap` 0.80 |
| `IntSet.insert` copies nothing if the recursion finds the key. Not committed | | `countdown` 0.84 to 0.91, `snakes` 1.07 |
| `IntSet.insert` first asks `member` (450ea032) | | `countdown` 0.54, `Tour` 0.73, `snakes` 0.88 |
| Bulk builders work on a draft, all inlined (cfc2b792) | 0.99, 0.99, 0.98 | `homometric` 0.88 to 0.95, `crossings` 0.91, `folding` 1.11 |
| The same, with the work in functions of its own | Not timed on all | `homometric` 0.90, `crossings` 0.96, `Life` 0.97 |
| `IntMap.unionsWith` merges 64 maps at a time. Not committed | 1.00, 0.99, 1.00 | `meanders` 0.95 |
| A consumer is copied for the lists of up to three branches (2716bf07) | 0.99 on 50 | `identities` 0.67, and no other |
| A search tree's descent has no branch for tuples and derived orders (e7886097). Removed again | 1.01 on the 16 that use such keys | None gained |
| The loads of both sides of a search tree come before the choice between them | 0.97 on the eight that search most | `implicates` 0.75, and no other |
| Dividing without first testing for 32-bit operands. Not committed: it would slow older processors | 0.98 on the eight that divide most | `apollonian` 0.84, and no other |
| Up to 128 machine words are sorted by counting, in a [vector loop](vector-loops.md) (a3cfecff). Removed again | 1.01 on the six that sort | `bisection` 0.89, `parsimony` 1.07 |

Together they leave the eight trees of `bench/baselines/compare.py` at 2.7 times C++'s time, by the clock on a crowded machine, against 3.0 on another processor before. The later rows changed none of the eight. The aim of 2.2 is **missed**. `postwords` (5.5) compares linked strings,
`snakes` (3.7) stores a list for `null`, and `spinglass` (2.9) and `onefactor` (2.8) open their arrays before each short loop.

**Sorting.** The first element of two or more words depends on them all, so sorting at once changes no laziness. A list of one is left alone, which is what an earlier prototype got wrong. A longer list keeps the lazy
tournament, so `head (sort xs)` stays linear. `sortBy` cannot know its order, and is unchanged.

**Drafts.** A prototype wrote into the constructors of the unfinished tree. But spilling counts on constructors that never change, so a draft is flat arrays that only the stack holds. It ends at 500,000 keys, since those arrays cannot be spilled.
A `Map`'s draft makes the very rotations of `insert`. An `IntMap` has one shape, so its draft is a hash table.

Inlined at each use, the builders made 41 programs compile in 1.15 of the time at 56b48a26, and the worst in 1.56. With the work in shared functions that is 1.07 and 1.34. `folding` lost because less garbage raised the share that survives, and so its lone nursery grew out of the cache.

**Wrong guess.** I expected drafts to halve the cost of `fromListWith`. They halve its allocation, but on one thread the time goes on cache misses and comparisons, which stay.

I also expected mispredicted branches to be most of a descent through a `Set` of pairs. Without them `steiner` took as long: a level is about 60 instructions, and two threads share a core.

**Not built.** Giving `null` its own copy of a list searches twice for the first item, which breaks the rule that a binding's work is done once. Opening an array once for a nest of loops has a bound of 0.98 in the mean.
