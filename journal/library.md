# The library

**Status:** in use. The manual has the present details.

## The problem

A search spends its time in list pipelines, small sets and maps, so the library's code is the hot code. It must also
be as lazy as GHC's and print the same bytes. Unlike GHC's, it is compiled with the whole program, so it can assume
that every dictionary is known.

Times are `run_seconds` from `lazuli eval --stats`, the least of 2 to 7 runs that alternated between the variants.
The 32-core machine was shared, with a load of 15 to 250, and single runs varied by half. Differences under a
quarter mean little. Named cases are in `bench/library/Main.hs`, at scale 50.

## Prior art opened

Excerpts of threads, not the code:

- haskell/containers pull request 998 shrinks an `IntSet` branch from two words to one. Ours has one, the pivot.
- agda/agda pull request 8028 replaces `IntSet` with a flat bit set, because nearly all its sets were small and dense.
- haskell/containers issues 783 and 1007 confirmed the two bugs under "Where GHC is wrong".

## Hidden methods instead of rewrite rules

GHC makes `fromIntegral` cheap by rules. Here classes have methods that the Prelude does not export, with defaults
that a program's instances inherit. So the optimiser has one rule, `foldr` over `build`. The same device gives
`sum` its strictness for the built-in numbers only (`settle`), gives arrays bounds as machine words (`Grid`), and lets
`foldM` fuse only in monads that continue once, where fusing repeats no work.

Two gaps appeared on programs written later:

- `foldr1` was a plain loop. Making it a `foldr` took `connect 9 0` from 0.18 s and 679 MB to 0.03 s and 43 MB,
  together with a few minutes of the optimiser's changes.
- A zip fuses with its first list only, so `zip xs [0 ..]` allocated for each item, while GHC shares one constant list.
  No definition in the library can ask which argument is a range. `src/core/swap_zips.cc` exchanges them:
  `numbered` went from 0.25 s and 1,502 MB to 0.10 s and nothing.

## IntSet: leaves of 256 keys

| Program | 64 keys (1018892), s | 256 keys, s |
| --- | --- | --- |
| `intSetDense` (200 keys) | 0.51 | 0.04 |
| `clique count 200 55 10 1 2` | 0.73 | 0.36 |
| `clique count 320 50 10 1 2` | 1.67 | 2.08 |
| `clique count 375 50 10 1 2` (one run) | 6.56 | 4.70 |
| `sat 200 852 2 20` | 0.45 | 0.42 |
| `semigroups 31 140` | 0.99 | 0.88 |
| `schedules 10 2 60 1 2 3` | 1.30 | 1.42 |
| `intSetSparse` | 0.33 | 0.37 |

I expected wide leaves to win everywhere but on sparse keys. They lose just past 256 keys, where a set of a few
elements takes two wide leaves. Their wins are much larger than their losses, so they stay. Leaves of any length
would need primitives on arrays of words, and were not built.

The first comparison was spoilt by a thunk. `intersection` is lazy in its second set when the first is empty, and that
made every caller suspend the second. Testing for the empty set first and then evaluating keeps the laziness, and cut
the allocation of `clique count 320` from 3,194 to 2,235 MB.

## Search trees: no branch on the way down

A turn left or right is mispredicted half the time. Writing it as `go (if key < pivot then left else right)` did
nothing, since the optimiser pushes the call back into both arms. The primitive `ChooseIfLess` (d972262) is a
conditional move. `mapLookup` went from 0.29 to 0.18 s and `intMapLookup` from 0.30 to 0.21 s. Two million updates of
a `Map` went from 0.48 to 0.25 s with 1,000 keys, and from 0.10 to 0.15 s with 30.

`Map` is weight-balanced. An update finds the sibling's size by subtraction, and so does not read the sibling.
`Set` is a `Map` to unit. That costs one word in six and saves a second copy of every algorithm; a separate tree was not
built to compare. The lazy and strict modules share their algorithms, which take each new value in a box that the
strict caller fills only after evaluating.

## IntMap: sixteen children

With the branches gone, a lookup was a chain of dependent loads, nine deep for 375 keys.

| Program | Binary (7b3e762), s | 8 children, s | 16 children, s |
| --- | --- | --- | --- |
| `intMapLookup` | 0.183 | 0.094 | 0.070 |
| `clique count 320 50 10 1 2` | 1.50 | 1.03 | 1.01 |
| 2,000,000 updates of 30 keys | 0.065 | 0.066 | 0.064 |
| The same of 1,000 keys | 0.170 | 0.135 | 0.174 |
| The same of 100,000 keys | 1.34 | 0.76 | 1.11 |
| `intMapUnion` | 0.32 | 0.42 | 0.35 |
| `intMapQueue` | 0.060 | 0.159 | 0.104 |
| `prover 12000 4 1` | 0.48 | 0.48 | 0.47 |

Sixteen won, since searches read more than they write. A priority queue pays for it. Eight is `digitBits = 3`.

The first version was four times slower than the binary tree on small updates (0.23 s against 0.056 s). It copied the
children before and after the changed one in two loops, and both exits were mispredicted. One loop gave 0.11 s, the
runtime's `ArrayCopy` 0.13 s, and an inline `ArrayCopy` 0.064 s. Inlining every copy was a mistake too: `arrayUpdate`,
with 81 items, doubled its time, so only 16 or fewer are copied inline.

## Sorting: a tournament

The first sort (31df55d) was nested lazy merges, like GHC's, and `sortLong` took 1.02 s against GHC's 0.46 s. Of that,
0.75 s was collection: 75 MB was promoted with 6 MB live. Once a merge's thunk is old, its update keeps the whole list
that it goes on to produce.

Merging eagerly would make `head (sort xs)` cost n log n and evaluate more than GHC does. A persistent knockout
tournament makes exactly the same comparisons at the same moments, with no thunks between the levels. It took 0.26 s
(35f4a2f). Having the same comparisons also matters for programs whose comparator never says `EQ`.

## Numbers

`exp`, `log`, `sin` and the rest use only exactly rounded operations, with the leading terms in pairs of Doubles.
One unit in the last place was allowed, but programs print these numbers, and the closer we are to correct rounding the
more often we print what GHC prints. `bench/library/accuracy.py` finds 0.1 to 0.4% of results one unit from the C
library's. The hyperbolic functions differ in 11 to 26%, by up to two units; against 50-digit arithmetic,
ours were correctly rounded at all of 12,000 points, and the C library's were not at 19%.
Plain series (31df55d) took 0.19 s on `elementary`. Tables for `exp` and `log` take 0.14 s, and cut the differences of
`x ** 1900` from 2.0% to 0.17%. GHC takes 0.06 to 0.10 s. At first they used no fused multiply-add. I assumed that not every node
has one, but generated code requires x86-64-v3, which does, and they now use it.

Being right was the wrong aim for the hyperbolic functions, since a program has to print what GHC prints. Calling the C
library would make the bits depend on the machine. `Lazuli.Hyperbolic` now takes the same rounded steps as that library: its
formulas and coefficients, recalled from memory and checked only by their results. At first 0.1% still differed, because
Debian's build fuses its multiplications and additions. With a primitive for that, `sinh`, `cosh`, `tanh` and `atanh` agree at
all of 20,000 points each. `exp` follows the library too (0.01% differ) and `**` differs nowhere. `log` cannot, since its
table is not computed by any rule, so 0.1% of its results, and a few of `asinh` and `acosh`, are one unit off.

The C++ library's shortest digits are not always GHC's: it prints `1e23` where GHC prints `9.999999999999999e22`, and it
breaks ties to even. `show` uses them unless a number could meet either case, and then generates digits exactly.

Integers beyond 64 bits were slower than GHC's. Each operation is a call to the runtime and allocates two objects.
Doing those of up to 126 bits without GMP took `modular` from 0.36 to 0.24 s, against GHC's 0.19 s. Later, sums and bit
sets of up to 16 limbs left GMP too (aa89ca1). `docs/library-internals.md` has the present figures.

## Input and output

One runtime call for each character was a third of the time of printing, so `PutAscii` takes eight.
`lines` must give the later lines as a direct selection from a pair. Written as `lines (drop 1 rest)`, the selection
was inlined into a larger thunk, and one line of 20 million characters kept 475 MB alive instead of 72 kB.

## What the oracle corrected

I had three facts about GHC 9.0 wrong, and its output showed each: `maximumBy` evaluates its elements, `isAlphaNum`
excludes marks, and `read "Just -1"` succeeds.
A fourth was found much later, by a sweep of conversions: an `Integer` beyond 64 bits is truncated, not rounded, on its way to
a `Double`.

## Where GHC is wrong

Two tests disagreed with GHC, and the fault was in its `containers` 0.6.4.1. `compare` on `IntSet` is not always the
order of the lists, and `isProperSubmapOf` on `IntMap` has false negatives. Copying those would mean copying the shape of
its trees, to give answers that its own documentation rules out. We give the documented answers, and
`tests/programs/library/ghc_bugs` checks them against definitions on lists.

## Figures from earlier builds

`bench/library/run.py` compares `lazuli eval` with `ghc -O2` and `-A16m`, one core each, without compiling. These are the
best of three alternating runs, six cases at a time on eight reserved cores of a shared AMD EPYC virtual machine, where
one case can move by a factor of two between runs.

| Case | GHC, s | Lazuli, s | Speedup |
| --- | --- | --- | --- |
| `printing` | 0.188 | 0.039 | 4.83 |
| `mapCount` | 1.770 | 0.692 | 2.56 |
| `mapLookup` | 0.374 | 0.151 | 2.47 |
| `mapUnion` | 0.341 | 0.139 | 2.46 |
| `setSearch` | 0.178 | 0.180 | 0.99 |
| `setQueue` | 0.428 | 0.242 | 1.77 |
| `setOfLists` | 1.781 | 0.428 | 4.16 |
| `intMapCount` | 1.385 | 0.355 | 3.90 |
| `intMapLookup` | 0.529 | 0.063 | 8.39 |
| `intMapFold` | 1.191 | 0.070 | 17.09 |
| `intMapQueue` | 0.086 | 0.076 | 1.14 |
| `intMapUnion` | 0.435 | 0.320 | 1.36 |
| `intSetDense` | 0.504 | 0.027 | 18.94 |
| `intSetSparse` | 0.287 | 0.294 | 0.97 |
| `arrayTable` | 0.310 | 0.341 | 0.91 |
| `arrayUpdate` | 0.422 | 0.060 | 7.07 |
| `arrayHistogram` | 0.203 | 0.077 | 2.62 |
| `sortLong` | 0.363 | 0.143 | 2.54 |
| `sortShort` | 0.490 | 0.142 | 3.44 |
| `listSets` | 0.462 | 0.113 | 4.07 |
| `numbered` | 0.270 | 0.051 | 5.26 |
| `permuted` | 0.151 | 0.040 | 3.75 |
| `listMonad` | 0.128 | 0.128 | 1.00 |
| `smallIntegers` | 0.235 | 0.018 | 13.01 |
| `modular` | 0.193 | 0.208 | 0.93 |
| `bigIntegers` | 0.195 | 0.130 | 1.50 |
| `ratios` | 0.079 | 0.027 | 2.93 |
| `elementary` | 0.063 | 0.054 | 1.16 |
| `showing` | 0.087 | 0.027 | 3.26 |
| `reading` | 0.133 | 0.023 | 5.79 |
| Geometric mean | | | 2.95 |

For the packages, each case has the median of two to four such speedups, taken four or six at a time on a busy machine.

| Cases | Number | Geometric mean | The worst |
| --- | --- | --- | --- |
| `vector...` | 12 | 1.9 | 0.86 for `vectorKnapsack`, 0.96 for `vectorAppend`, 1.02 for `vectorMatrix` |
| `random...` | 4 | 2.3 | 1.38 for `randomDice` |
| `hash...` | 7 | 2.7 | 1.37 for `hashChurn` |
| `text...` | 6 | 3.6 | 1.16 for `textSearch` |
