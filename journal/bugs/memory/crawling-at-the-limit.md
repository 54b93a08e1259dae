# A run crawled at its limit of memory

Case: core-26, found by a tester of the fixes, and some leads of other testers. All are models.

**How it showed.** `Zoo.hs -- 2 6 538509 6000` takes 1.2 s on one node of 33M. On two of 32M it ran for over 50 s, with 1,700 major collections, or failed for memory.
`tests/simulation/Brim.hs -- 42000` is a smaller program of that kind. It fits one such node, and passed 20 s on two in 3 of 14 runs.

| Cause | Fix |
| --- | --- |
| A major collection clears an index of 512 KiB, and the next fetch builds it again. The guard took that for growth, and dropped the copy that had just come, which takes a major collection. So there was one for each fetch | What the last check freed may come back, up to a sixteenth of the limit, before it brings the next |
| The tables of addresses took a third of the limit, and cannot be deposited. Each census and deposit freed enough for a moment's work | After 16 such reliefs the run is given up for the one without sparks: Note [Crawling]. If that fails, the job is run again and left to crawl, so the rule fails no job |
| core-26: just under the limit, each census gave the guard cause to drop a copy. What that copy led to was then kept only by holds, which counted as growth, and growth began the next census at once | After a census that found no garbage, a node rests for four times as long. The case's job then ended in 28 of 28 runs, in 2 to 12 s. One in three had not |
| With `LAZULI_PACKET_BYTES=2000`, a packet held only the start of its portion. A list of 44 MB took 324 MB of deposits | Portions keep to that size too. It takes 21 MB |

`Brim.hs` then took at most 6.3 s in 56 runs, of sizes from 36,000 to 44,000.

**What failed.** Dropping the caches first, and the copies only if the node was still overfull: the index is no cache, and goes only with a collection.

**Not a bug.** That `Zoo.hs` still fails under 32M, though `eval` finishes it under 28M. Its peak in order is just over 32 MiB, and `eval` misses that between two collections. Its data is
mostly thunks, so it cannot use the second node (K34).

**Not repeated.** `Zoo.hs -- 11 10 765831 6000` on three nodes of two threads and 24M, which was said to crawl at times.

**Cost.** A run that would have got past its limit after more than 16 reliefs is done again on one thread. Tables can pass the limit by a sixteenth between two checks.

**Tests.** `Crawling.*`, `Census.OneThatFoundNothingIsFollowedByARest`, and `test_a_deposit_frees_what_it_moves_though_packets_are_small`.
