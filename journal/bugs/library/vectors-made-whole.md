# Vectors were made that GHC never makes

Cases: libs-5, public-4, public-5. Found by the testers of the library and of public programs, models.

**How it showed.** `head` of a filtered range never ended. `take`, `zipWith`, a selective `filter` and an unboxed `replicateM` in `IO` failed for memory.

**Cause.** `head`, `take` and the like asked for a stored vector, and `zipWith` stored any that had no index. `filter` set aside room for its whole source. `IO` gathered a boxed list.

**Fix.** `!`, `!?`, `head`, `last`, `take`, `drop` and `dropWhile` read a vector that is not yet made as it comes. Zips walk lists beside indices. `filter` starts with room
for at most 2^20 items, and doubles it. `IO` packs its items in runs of 1,024.

`++`, `cons`, `snoc`, `tail` and `init` pass on a vector that is not yet made, too. `slice` makes its vector, to check the bounds. So does GHC's, which runs out of memory on the same program.

**A bug of that fix** (values-1, found by the core's tester, a model). `drop` and `last` passed over the items of `iterateN` and of scans unevaluated, so a chain of thunks filled the memory.
Those now evaluate an unboxed item when its reader moves on (`test_the_items_that_a_reader_skips_leave_no_chain_of_thunks`).

**Tests.** `test_only_the_part_of_a_vector_that_is_kept_is_made` and `test_an_unboxed_vector_that_a_monad_makes_stays_unboxed` in `tests/programs/test_fold_memory.py`; `vector_parts.hs` and `vector_joins.hs` in `tests/programs/library`.

**Cost.** A `filter` that keeps most of over 2^20 items holds one and a half times its result for a moment. A vector that `IO` makes is held twice as it ends.
`++` copies item by item: 10,000 joins that each give 100,000 items took 2.05 s where they had taken 0.78, and 20 million of 20 items 1.23 s for 1.12 (one run each, with compiling).
