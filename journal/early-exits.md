# Early exits and cut-offs

**Status:** in use. [The manual](../docs/compiler.md#the-optimiser) has the present rules.

**Problem.** On its first timing `threeinline` had 0.92 of GHC's speed on 32 cores, with 98% of the threads busy. So the cause was in its code. Over a third of its time went on four thunks for `gcd` and two quotients, which
its loop needs in every round. They were lazy only because the loop starts with `go _ _ [] = []`. GHC makes the same thunks.

Ratios are processor time after over before. The builds ran at once on one core of a crowded machine, where equal code can differ by 3%, and by much more in a run of under half a second. Allocation is exact.

## Moving the first tests

| Option | Result |
| --- | --- |
| Larger [eager paths](../docs/compiler.md#the-optimiser): 120 nodes in place of 40, and 40 rounds in place of 12 | 1.005 on 40 programs, tried after the change below. Five allocate 4 to 21% less, and none is quicker |
| Evaluating, before a loop, every variable that it is strict in | Not built. A loop that needs a sparked value only at its end would wait for it before it began |
| **Split the function after its first tests, and inline those** (aaceff13) | `threeinline` 0.54, with 0.47 of the allocation. `pareto` 0.94 |
| The same for tests of 60 nodes in place of 24, and for thunks with up to three uses | No change on the 41 programs of `bench/ordinary` |

The split is made only where demand analysis shows that the rest is strict in a thunk, so it seldom costs code. The passes that follow do the rest. One had to change: float-in left a loop where it
stood if it was a join point, and so left the thunks that only the loop uses above the test. It now sinks such a loop, which by itself takes 0.999 on over 100 programs and adds 2 KB to each.

**Wrong guess.** I expected a gain in most programs, since most loops start with such a test. On 80 others it is 1.00 in the mean, and none allocates over 4% less. Most such thunks already had an eager path, or were ready.
It stays because it mends the worst case, for about 2% of the time to compile.

## Cut-offs

Each side of a cut-off was meant to get [its own copy](small-gains-on-one-core.md) of a shared list. That never happened for the commonest way to write one:

    | depth < 9 = msum (attempts `using` parList rseq)
    | otherwise = msum attempts

`parList rseq` is a constant, so it had floated away before anything looked for a spark. I found this by reading the Core of `edgematch`. I then wrote one search in 15 forms, and compared what they allocate.

| Change, all in aaceff13 | Time, and allocation |
| --- | --- |
| `using`, `withStrategy` and `rpar` count as sparks | `edgematch` 0.77 and 0.38; `btopspin` 0.94 and 0.70; `containers` about 0.95 and 0.94 |
| A small join point that folds its argument is copied to its two jumps, and a list may start with arithmetic | `ramsey` 0.93 and 0.91; `detachment` 0.98 and 0.87; `Regex` 0.92 and 0.84; `Alphametic` 0.91 and 0.91 |
| Float-in runs once more, for ``xs `using` if deep then r0 else parList rseq`` | `listing` 0.83 and 0.85; `tiling` 0.98 and 0.95; `hughes` 0.96 and 0.98 |
| Not kept: copying lists of 800 nodes at a cut-off; join points with four jumps; inlining producers of 900 nodes | Nothing, nothing, and 0.995 on 40 programs |

The second row was made for the third, and did not help it. It helped four programs that I had not looked at.

These forms still make their list: `rseq` or `evalList` as the sequential strategy, and a list that `null` or a `case` looks at first. They take 1.2 to 1.7 times as long in a search that does little else.

## The library

I timed 80 small uses of lists, containers, arrays and numbers beside `ghc -O2`, and profiled the slowest.

| Change | Result |
| --- | --- |
| `IntMap.lookupLE` and its kin descend once, and a deletion copies its branch in one loop (97103302) | 0.50 for look-ups, and 0.97 for deletions |
| `IntSet.lookupLT` and its kin build no set (f04c4c36) | 0.40 |
| Arrays of up to 8 KiB are made in place, as short `Integer`s are (62c1a7c3) | `//` on 81 items 0.6 to 0.7. With the two rows above, `lattice` 0.84 and `pareto` 0.91 |
| `Map.alter`, `adjust` and `delete` descend without branches, as `insert` does. Not committed | `adjust` 0.85, `delete` 1.0, small sets 1.2, `steiner` 1.03 |

About level with GHC, and left so: `\\`, `partition`, `mapAccumL`, `transpose`, `IntMap.split`, insertion into an `IntMap` of 20 keys, `exp` and `log`, and a lazy table of cheap cells.

## What stands in the way of three times GHC

These are single runs of `bench/stops.py blind-4 --size large --nodes 1x32` under `perf`, at 0b13b7c3 on an idle machine. The last two columns are shares of the processor time that was used.

| Program | Seconds | Threads at work | Stopped | Generated code | Copying |
| --- | --- | --- | --- | --- | --- |
| threeinline | 5.7 | 93% | 1% | 91% | 3% |
| motifs | 3.9 | 85% | 5% | 85% | 8% |
| lattice | 2.9 | 78% | 3% | 88% | under 2% |
| ramsey | 6.1 | 69% | 7% | 81% | 7% |
| birthday | 4.9 | 63% | 19% | 68% | 21% |
| regression | 8.9 | 50% | 3% | 84% | 4% |
| baskets | 9.0 | 33% | 20% | 66% | 6% or more |
| pareto, on memory that the machine had never touched | 11.1 | 22% | 29% | 29% | 28% |

The three that gain least from 32 threads are bound by their own shape. `regression` waits for the largest subtree of each wave. `baskets` builds each trie on one thread. A diagonal of `pareto` has 26 entries on average, of very
different sizes. A collector that cost nothing would gain about a seventh in the mean. The rest is lazy lists in the programs' own code, where each gain that I found helps about one program in ten.
