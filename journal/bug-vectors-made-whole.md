# Vectors were made that GHC never makes

Cases: libs-5, public-4, public-5. Found by the testers of the library and of public programs, models.

**How it showed.** `head` of a filtered range never ended. `take`, `zipWith`, a selective `filter` and an unboxed `replicateM` in `IO` failed for memory.

**Cause.** `head`, `take` and the like asked for a stored vector, and `zipWith` stored any that had no index. `filter` set aside room for its whole source. `IO` gathered a boxed list.

**Fix.** `!`, `!?`, `head`, `last`, `take`, `drop` and `dropWhile` read a vector that is not yet made as it comes. Zips walk lists beside indices. `filter` starts with room
for at most 2^20 items, and doubles it. `IO` packs its items in runs of 1,024.

**What remains.** `++`, `cons`, `snoc`, `slice`, `tail` and `init` still make their vectors. `test_the_head_of_a_pipeline_needs_no_vector` is expected to fail.

**Tests.** `test_only_the_part_of_a_vector_that_is_kept_is_made` and `test_an_unboxed_vector_that_a_monad_makes_stays_unboxed` in `tests/programs/test_fold_memory.py`; `tests/programs/library/vector_parts.hs`.

**Cost.** A `filter` that keeps most of over 2^20 items holds one and a half times its result for a moment. A vector that `IO` makes is held twice as it ends.
