# A cheap list behind a helper or a composition was kept

Cases: user-56; user-59 and user-62, which its first fix caused; and user-61, the part that is open. Found by the compiler's testers, models.

**How it showed.** A loop that folded `filter odd . map (* 3) $ [1 .. n]`, or `cands n` for `cands n = [1 .. n]`, failed for memory. With the list written out in place it did not.

**Cause.** An invariant was spared from floating out of the loop only if its head was a library function that builds a list.

**Fix.** A folded list that is used once stays in two more cases. If its head is a combinator and nothing in it is costly, the decision waits for the second float, which sees it spelled out.
If it is plain (`plain_lists.h`), it stays whichever function makes it.

**What failed.** At first a parameter counted as cheap there, so `zipWith (+) [1 ..] . map g $ xs` called a costly `g` again in each turn, where GHC does not (user-59).
A composition now waits only if its local variables go to nothing but ranges and arithmetic. Any other floats, as it always did.
A search of cheap steps was still repeated under `zip`, `scanl1` and `init`, which GHC does not fuse (user-62). So both cases now need a comprehension or a fold as the consumer, and only ranges, maps,
joins and, in a composition, `filter`. That gave up `init [1 .. n]`, which had been mended.

**Open** (user-61). That list is still kept, as are those of a local helper, of a helper under `map` or `tail`, and of a composition with other functions. Each widening of the rule repeated some search.
`test_user_61_*` in `tests/cluster/open/test_compiler_costs.py` is expected to fail.

**Left as it was.** A helper that has a guard, or calls a function that it is given, is still computed once and kept. Making `divisors n` again in each turn could cost without bound.
For the same reason `take 9 . sort $ xs` still floats whole.

**Tests.** `test_user_56_*`, `test_user_59_*` and `test_user_62_*` in `tests/programs/test_sharing.py`: one for memory, and three that costly lists stay shared.

**Cost.** Such a composition is now made again in each turn, just as the same calls in parentheses are. So is a helper whose inner ranges are mostly empty, as under `ghc -O2`.
With the first fix, of 260 benchmarks and examples, seven compiled differently, and `Planner` allocated 12% more.
