# Three small gains on one core

**Status:** not in use. They were built on [15f77c30](split-choices.md), which was reverted, and are in the history only.

**Problem.** Lazuli takes about three times as long as C++ on tree searches. Profiles showed lists that do not fuse, thunks that only the parallel side of a cut-off needs, and cache misses in allocation.

Ratios are processor time after over before, on one thread, at small sizes, on a crowded machine. None was timed on several threads, or on programs that it was not made for.

| Commit | Change | Ratio |
| --- | --- | --- |
| b2074ce2 | `dropWhile` fuses with a list that is made for it alone. It needs a part of 15f77c30 | `chains` 0.45 |
| 3f9bb2ca | Each side of a cut-off gets its own bindings | `apollonian` 0.75, `graceful` 0.77, and 15 others about 0.98 |
| 1f0e1dba | Prefetch ahead of the allocation pointer | 0.96 with nurseries of 16 MiB and 1.005 with small ones, in one run each |

The programs' tests passed with all three. The last two should apply by themselves, which was not tried.
