# Table searches that nothing demanded slowed the needed one

Found by the tester of a researcher's work, a model, as the first lead of `research.md`.

**How it showed.** `parBuffer 100` over searches of growing size took 20 times as long as the same searches without sparks.

**Causes.** Every shard came before all sparks, in the order of arrival, so the needed search's rounds queued behind those of all the others. And a round of 32 shards stayed on its maker's
one thread whenever sparks waited on that node, though nothing might ever need those.

**Fix.** Shards take their maker's rank, and come first only if `main` waits for it. Such a maker also spreads its rounds, whatever waits beside it.

| `Deepening.hs` on 4x2, in virtual seconds | Before | Ranks alone | Both |
| --- | --- | --- | --- |
| `9 20 2`, which takes 5.1 without sparks | 34.3 | 34.3 | 9.1 |
| `10 20 1` | 20.7 | Not run | 7.9 |

Long tasks still get half of the time, as the scheduler promises them. The tester's job, with 16 threads on four cores, went from 19 s or over 28 to between 8 and 14 with the ranks alone, against 2.5 to 4.3 without sparks.

**Cost.** Where every spark is needed and makes modest tables, the one that `main` waits for now pays for exchanges. Not timed.

**Test.** `Tables.SearchesThatNothingDemands*`.
