# A filtered range under `++`, or under the `length` of a `concatMap`, is kept whole

Case: compiler-2. Found by the compiler's tester, a model. It also closes K39.

**How it shows.** `sum ([k] ++ filter odd [1 .. 200000000])` runs out of memory. GHC and 0.5.0 need 2 MB.

**Cause.** These readers were listed as ones that GHC does not fuse, because it had been seen to search only once under them. But every such timing had `length` on top. GHC does fuse there. The loop's variable is only in items, which `length` drops, so the whole count leaves the loop.

**Fix.** Neither reader is listed. What GHC really does is a rule of its own: under `length`, the items of written lists are dropped (`core/drop_counted_items.cc`). So those counts are still made once, and keep nothing.

A list behind one of the program's own functions is now made again too, if that function is used once and not exported, and the reader is one that GHC fuses. GHC always inlines such a function. One that is used twice floats as before, which is what names-1 needs.

**The check.** 66 readers of `filter odd [1 .. n]`, with a constant limit in a function and with a variable one in a loop, ran in 24 MB under `ghc -O2` and in 40 MB here. Before, 11 readers kept a list that GHC streams. Now none does. Three stream one that GHC keeps.
GHC keeps the list for the second list of a `zip`, `drop`, `dropWhile`, `span`, `splitAt`, `!!`, `lookup`, `foldM`, `foldl1`, `maximumBy`, `findIndex`, `\\`, `groupBy` and a program's own recursion, and so does Lazuli.

**Tests.** `test_a_filtered_range_that_is_joined_to_other_lists_is_not_kept` and `test_a_list_that_a_helper_filters_for_a_loop_is_not_kept`.

**Cost.** A search under `++`, or in a function that is used once, is repeated in each turn, as under GHC. Naming it in a `NOINLINE` binding keeps it.

**What the first fix broke** (tcompiler-2, found by the fix's tester, a model). Seven searches that GHC and 0.9.0 make once were made in each turn. Five are mended: exports are looked at, the second list of `++` floats if the whole is walked,
and items are dropped through `$`, `.` and `replicate`. `test_sharing.py` has them.

**Open.** `length (concatMap (g i) xs)` with a named `g`, and `length (map f (xs ++ [i]))`, still search in each turn. Each has a loop that computes the same count again and again. A dummy under `map` could reach `f` on an eager path, and a named function may have other callers.
The real fix is to float a fused loop that uses nothing of the loop around it. `test_a_count_of_lists_that_a_named_function_makes_is_made_once` is expected to fail.
