# A cheap list behind a helper or a composition was kept

Cases: user-56 and user-61, and K27, which are **partly open**; and user-59, user-62, user-64 and names-1, which attempts caused. Found by the compiler's testers, models.

**How it showed.** A loop that folded `filter odd . map (* 3) $ [1 .. n]`, or `cands n` for `cands n = [1 .. n]`, failed for memory. With the list written out in place it did not.

**Cause.** An invariant was spared from floating out of the loop only if its head was a library function that builds a list.

**The attempt** (5cc02f9, 7ed8d4d and dea4b1a, undone). A folded list that is used once stays in two more cases. If its head is a combinator and nothing in it is costly, the decision waits for the second float, which sees it spelled out.
If it is plain (`plain_lists.h`), it stays whichever function makes it.

**What failed.** At first a parameter counted as cheap there, so `zipWith (+) [1 ..] . map g $ xs` called a costly `g` again in each turn, where GHC does not (user-59).
A composition now waits only if its local variables go to nothing but ranges and arithmetic. Any other floats, as it always did.
A search of cheap steps was still repeated under `zip`, `scanl1` and `init`, which GHC does not fuse (user-62). So both cases now need a comprehension or a fold as the consumer, and only ranges, maps,
joins and, in a composition, `filter`. That gave up `init [1 .. n]`, which had been mended.

Even so, a search under `maximumBy` or `foldl1` was repeated in each turn, and took minutes where it had taken 0.17 s (user-64). Each version made some program that had worked far slower, so all of it was undone.

**The fix.** For any reader, `plain_lists.h` admits nothing that skips items: only a range or an `iterate`, under `map`, `take`, `init` and `tail`, through any helpers and compositions, with functions that are seen to be
machine arithmetic. Making such a list again costs a bounded amount for each item that is read, whatever reads it.

For a reader that GHC is known to fuse, it also admits `filter` and arithmetic on `Integer`s, in compositions of the library's functions. `fused_readers.cc` names those readers one by one, where the attempt had taken every fold of our own library.
A reader that is itself an invariant list does not count, since GHC floats the two together.

**The check.** Three compositions, at `Int` and `Integer`, under twelve readers, were run in 64 MB beside `ghc -O2`. Each that fits under GHC fits here, and no search is repeated that GHC makes once.

**What remains.** The same list behind one of the program's own functions. 4104a93f admitted those too, and a search for divisors then took 60.6 s where it had taken 0.73 (names-1).
GHC fuses such a function only if it inlines it, which depends on its size, its uses and the module's exports.

**Cost.** A search of cheap steps under such a reader is repeated in each turn, as it is when written out, and as under GHC. For 61 turns over four million `Integer`s, of which four pass, 0.2 s became 1.0 to 1.3 s; GHC takes 5.2 to 6.6 s. Each is one run, on shared cores.

**Tests.** `test_a_cheap_list_that_a_loop_folds_is_not_kept`, `test_a_composed_list_that_a_loop_folds_is_not_kept`, `test_a_list_that_only_looks_cheap_is_made_once_for_a_loop` and `test_a_helpers_search_is_made_once_for_a_loop`. `test_a_list_that_a_helper_filters_for_a_loop_is_not_kept` is expected to fail.
