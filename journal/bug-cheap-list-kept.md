# A cheap list behind a helper or a composition was kept

Cases: user-56 and user-61, and K27, which are **partly open**; and user-59, user-62 and user-64, which an attempt caused. Found by the compiler's testers, models.

**How it showed.** A loop that folded `filter odd . map (* 3) $ [1 .. n]`, or `cands n` for `cands n = [1 .. n]`, failed for memory. With the list written out in place it did not.

**Cause.** An invariant was spared from floating out of the loop only if its head was a library function that builds a list.

**The attempt** (5cc02f9, 7ed8d4d and dea4b1a, undone). A folded list that is used once stays in two more cases. If its head is a combinator and nothing in it is costly, the decision waits for the second float, which sees it spelled out.
If it is plain (`plain_lists.h`), it stays whichever function makes it.

**What failed.** At first a parameter counted as cheap there, so `zipWith (+) [1 ..] . map g $ xs` called a costly `g` again in each turn, where GHC does not (user-59).
A composition now waits only if its local variables go to nothing but ranges and arithmetic. Any other floats, as it always did.
A search of cheap steps was still repeated under `zip`, `scanl1` and `init`, which GHC does not fuse (user-62). So both cases now need a comprehension or a fold as the consumer, and only ranges, maps,
joins and, in a composition, `filter`. That gave up `init [1 .. n]`, which had been mended.

Even so, a search under `maximumBy` or `foldl1` was repeated in each turn, and took minutes where it had taken 0.17 s (user-64). Each version made some program that had worked far slower, so all of it was undone.

**The fix.** `plain_lists.h` now admits nothing that skips items: only a range or an `iterate`, under `map`, `take`, `init` and `tail`, through any helpers and compositions, with functions that are seen to be
machine arithmetic. Making such a list again costs a bounded amount for each item that is read, whatever reads it.

**What remains.** A `filter`, which may be a search, and arithmetic on `Integer`s, which may be large: remaking a range of huge ones took a loop from 0.6 s to 8.1.

**Tests.** `test_a_cheap_list_that_a_loop_folds_is_not_kept` and `test_a_list_that_only_looks_cheap_is_made_once_for_a_loop`. `test_a_composed_list_that_a_loop_folds_is_not_kept` is expected to fail.
