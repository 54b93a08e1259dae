# The optimiser

**Status:** in use. The manual has the present details.

## The problem

One node has to run searches that we have not seen 1.5 times as fast as `ghc -O2`, none under 0.9 times, and the optimiser
has about 0.4 s of the 1.5 s for compiling `prover`. People tune their programs under GHC, so they lean on what it does:
fusion, strictness, full laziness, common subexpressions, collected constants. We have to match all that before anything
that we add counts.

## How things were measured

The machine had no hardware counters and a load of 20 to 450 on 32 cores. The same binary, least of five runs, varied
by 30%, which is more than most choices below are worth. So choices were made on instructions (Valgrind's cachegrind, on a
scratch build with smaller address reservations) and on bytes allocated, over 41 cases: the 16 search workloads at
small sizes, and 25 throwaway searches in other idioms (monad transformers, parser combinators, game trees, rewriting,
dynamic programming, `Integer`, `Double`). Instructions undercount what a thunk costs, since entering one is an indirect call.

## The base: a simplifier in one pass

The front end removes dictionaries while it translates, so the planned dictionary specialiser was never written.

Three choices differ from GHC's, all for compile time or for fewer rules:

- **No environments.** Every variable is bound once and input is consumed once, so the substitution is one table indexed by
  variable, and a suspended expression is a bare pointer. Inlining copies the function first. A pass over `queens` takes 2 ms.
- **`foldr` is an evaluation context**, like `case`, instead of a rewrite rule. It then sees through lets, cases and calls by
  the same code, and a user's own function that ends in `build` is inlined and fused wherever it is consumed. GHC does that only for small
  functions. Nothing is rewritten back, so each unfused `map` is a loop of its own; the code generator shares equal ones.
- **`pseq` is a barrier instruction**, not an opaque function. Case of case, tail calls and unboxed results all pass
  through it. Only demand does not.

For left folds, GHC has Call Arity (Breitner; we read the paper's introduction and GHC's note on it), which needs a graph of which
calls occur together. We got the same loops from a weaker rule: if any one result of a function is a lambda marked one-shot, the function
takes that argument on every path. It holds because the caller cannot tell which result it gets.

First figures, size `medium`, one run, 18 searches, against `ghc -O2 -A16m`: geometric mean 1.59, with `tour` at 0.84, `latin` 0.98
and `semigroups` 1.03. All 30 workloads gave the right answer on the first run. The one wrong result in the library's tests came from
recognising `foldr` by its last name, which also matched `Array`'s.

A mistake that hid for a while: chains of producers fused under a consumer, but not by themselves, because `build`'s lambda was
taken to run many times. Marking it one-shot fixed that.

## Where we can beat GHC: not making thunks

The profiles of the slow programs were all thunks. Static analysis rarely proves that a field is evaluated, because lists and
pairs are polymorphic and Core has no types. So the test moved to run time: a small thunk's cheap paths are copied in front of it, behind tag tests.

| Change | Effect |
| --- | --- |
| Eager paths for small thunks | Allocation: `connect` 2,085 to 1,204 MB, `tour` 487 to 320, a knapsack 3,457 to 2,354. Time over 28 cases, which is noisy: 1.40 to 1.56 times GHC |
| Short loops inside those thunks, 12 turns at most | Instructions: `clique` -12%, `latin` -7%, nothing worse than +3%. Kept |
| Twins, which run a cheap stream 8 cells ahead | `tour` -12%, `latin` -18%, a parser -18%, a game tree -11%; a Golomb ruler search, which drops most lists after one item, +52%. Kept: a dozen cases gain 5% or more, and only that one loses |
| Short loops inside twins | `sat` +14%, a prime sieve +61%. Dropped: the work was thrown away when the fuel ran out |
| Twins for streams with a costly path | `countdown` +19%, for the same reason. Dropped |
| 24 cells ahead instead of 8 | No better on average, and one case +47% |
| 4 cells first, then 16 (`8c4005b`) | The Golomb search gained only 5% and three others lost 5%. Removed in `1fd68d8` |

We expected twins to halve the cost of list code. They do not: a cell still costs a call, a heap check and two tag tests.

**Copying thunks that run once.** `let rest = go xs` in a fused filter was allocated, entered and updated for every item that failed
the test. Counting how often a thunk can be used, through jumps and through loops that recurse once, and copying it to each use, gave
3.3% over all cases (`countdown` -24%, permutations -39%). Following streams as well as jumps was 2.3 of those points.

## Smaller choices

| Choice | Instructions | Result |
| --- | --- | --- |
| Return `Maybe` in registers | -2% on `prover` and `typable`, -7% on a parser; 7% to 24% less allocation there | Kept |
| Return list cells in registers too | +7% over all cases, since it hides streams from their twins | Dropped |
| Copy join points of size 8, not 2 | `bigheap` -13%, but `sat` +18%: it copied a use of a list, which then did not fuse | Only after fusion |
| Allow 40, not 12, for a known constructor when inlining | -2% over all, -36% on `Integer` code | Only after fusion |
| Unbox into 8 parameters at most, not 12 | `tour` -7%, since its thunks captured every field of an array | 9, which is what the registers hold |
| Eager paths for thunks of size 100, not 40; call patterns for loops of size 600, not 150 | No gain | Dropped |

## Sharing that GHC programs count on

The worst results came from work that GHC shares and we repeated. No workload showed any of them. Small programs written to look for them did.

- `t !! n`, with `t` an invariant list, fused, so `t` was made again on each call: 3.3 times the instructions. Our library fuses more than
  GHC's. `float_out.cc` now lists the functions that GHC does not fuse, and floats their lists.
- The first fix floated `[1 .. 20000000]` out of `sum $ map f $ ...`, and leaked 422 MB. A cheap list that is used once never floats.
- `IO`'s lambdas were marked one-shot, as in GHC. So `let table = slow n in replicateM_ 300 (... table ...)` built the table 300 times: 3.7 s
  against GHC's 0.03. They now have a weaker mark, which lets a function take the action's arguments but moves no thunk inside. Six
  such programs take 0.02 s each. GHC takes over 10 s on two of them.
- An invariant that appears only when a function is inlined into a loop was never floated. The program's own functions are now inlined
  first, and floating runs twice.

Floating can also cost. `divMod x y` counted as work that may loop, because its error message is decoded by a loop, and became a
thunk outside the loop that used it. Ignoring paths that fail took 9% off `countdown` and 12% off `sliding`.

## Leaks

We ran 26 programs that stream, of which GHC runs 23 in a few megabytes. Four of those leaked 376 to 470 MB. In each, a top-level list (written so, or
floated there by us) was walked once by `main`: GHC collects constants, and our runtime keeps them for the job. Moving constants that
are used once into their user was not enough, since a self-referential stream is used twice. `localise_constants.cc` moves every constant that no loop mentions.
All four are now flat.

Full laziness runs before the library is inlined, not after fusion as in GHC. After inlining, an array's allocation is a bare effect, and nothing
would tell a table that may be shared from one that is still being filled. The price is a guess about what will fuse.

Common subexpressions are shared only where a case has taken the result apart. Sharing thunks would turn
`f (gen n) + g (gen n)` into a leak that GHC does not have.

## Compile time

`prover` takes about 0.13 s in the optimiser. Programs written to hurt found these (seconds, on the busy machine):

| Input | Before | After | Cause |
| --- | --- | --- | --- |
| 24 nested generators | 12 | 0.02 | Each loop's arity was found again from nothing in each round of the loop outside it |
| A `do` block of 1,200 statements | 46 | 3.4 | The rest of the program was inlined into each loop's exit, and so analysed in each round |
| A literal list of 5,000 tuples | 13 | 2.6 | Bindings floated out one level at a time |
| 400 mutually recursive functions | 11 | 1.9 | Sizes were measured again for each loop breaker |
| 60 `INLINE` functions, each calling the last twice | out of memory | 0.3 | A size that was counted only up to a limit was taken for the real one |
| Recursion through a data type | out of memory | 0.05 | Each pass had a budget, but in proportion to the size that the last had reached |

The passes added since have raised the `do` block to about 4 s and the literal list to 3.8. A function of 9,000 clauses on string
literals still takes over 10 s.

## Where those passes led

Size `medium`, CPU time of one run each at a load of about 120, `lazuli eval` with its compilation, against `ghc -O2` with `-A16m`. The
library, the code generator and the collector improved over the same period, so this is not the optimiser's gain alone.

| Program | GHC / Lazuli | Program | GHC / Lazuli | Program | GHC / Lazuli |
| --- | --- | --- | --- | --- | --- |
| queens | 1.81 | clique-count | 2.56 | connect | 7.16 |
| semigroups | 1.93 | clique-first | 3.12 | polyomino | 1.71 |
| sat | 3.18 | memo | 1.99 | egyptian | 1.60 |
| prover | 2.02 | bigheap | 2.69 | typable | 1.45 |
| prover-check | 2.13 | countdown | 1.78 | sliding | 2.69 |
| schedules | 2.39 | tour | 1.74 | latin | 2.07 |

The geometric mean is 2.26, from 1.59. In instructions, over 49 cases, it is 1.62. The worst case there is a search in `StateT` over lists, at
0.80, which in time is level with GHC. We did not find out why.

Not tried: unpacking fields that are always evaluated, specialising a function argument across mutual recursion, and passing the tail
to a recursive producer so that `++` copies nothing. The last should help searches with many solutions, and cost a thunk for each node in those with few.

## Later passes

What follows was measured on a machine that others shared, by running both variants at the same
time on one core, over about 80 programs: `bench/ordinary`, the searches, and 58 one-line idioms.

## Streams at the top level

`localise_constants.cc` left one leak: a stream that is `NOINLINE`, or that a loop mentions before a last long walk. Nine
programs of that kind took 0.8 to 2.1 GB. GHC ran eight of them in 5 MB.

Three designs were considered, and one built:

- **Tables of the constants that each piece of code can reach**, as GHC has. They would be needed for every call site, not
  every block, since `main`'s frames outlive the stream. And a constant's home cannot see the code that other nodes hold.
- **Dropping a constant that grows and is not read**, to compute it again if it is. `sum xs` followed by `length xs` would
  then do its work twice, where the program asked for once.
- **Making the stream a local of `main`.** Its loops become closures, and the collector already knows when those die. It
  needs nothing from the runtime, and works on a cluster as any shared thunk does.

The third was built. Its risk is to programs that never leaked. At first it also moved `pegs`' list of jumps, and with it
the search, since `main` mentions that list too. Nothing in the text tells a list of 76 moves from an endless one, so the
compiler now evaluates it and sees (`precompute.cc`). No workload's search moves any more. I expected constant data to be
faster as well. It made no difference on one core, and costs 15 to 35 ms of compiling where it fails.

One of the nine still leaked, for another reason: the long walk was sure to be needed, so it ran *before* the loop that
printed the first few items, and that loop held the head. Output is now a barrier, as in GHC. Printing 60 million lines
takes 2.89 s either way.

Seven now run in 50 MB, compiler included. One leaks under GHC too. The last is a loop over a literal list, which GHC
unrolls.

## Lists that are cheaper to make twice

`golomb` binds `new = map (m -) marks`, tests it with `all`, and folds it only if the test passes. Two uses kept it from
fusing, and its twin made eight cells where one was read. `remake_lists.cc` copies such a list to each consumer: `golomb`
takes 0.41 of its time and `tiling` 0.56, and nothing else moved by more than the noise. A list that filters is left alone,
since its cost is not bounded by its length. So is `map fst pairs`: the copy would keep the second components alive.

## Lazy pairs

`span`, `partition`, `unzip` and `mapAccumL` returned their pair in registers, only for the thunk of the next call to box it
again. That also hid them from the twins. Left boxed, two idioms that use them take 0.53 of their time. The first version
slowed a merge sort by 11%, since `splitAt` also calls itself directly. Such functions keep their registers.

## Chunks of inputs

`` map f xs `using` parListChunk n s `` made a thunk for each item on one node, and each was lent by itself. `goldbach`, with items of
1.4 microseconds, took 6.4 s on 32 nodes, which is no speedup. A rule for `map` alone would miss comprehensions, so
`defer_items.cc` works on any producer with one place that makes an item: that place gives the item's free variables, and
the chunk's spark does the rest. `goldbach` at `medium` now takes 5.7 s on one node and 1.0 s on eight.

## Compound keys without branches: lost

A `Map` with `Int` keys gains a third by descending with a conditional move. Making `compare` on numbers test equality first
gave pairs, strings and records the same. It was slower: 1.04 of the time over 15 programs, and 1.14 to 1.15 on the three
with the largest trees. My reading is that a mispredicted branch at least starts the next cache miss half the time.

## Huge definitions

Ten times the statements, guards or items of one definition cost 12 to 100 times as much, or did not finish. The time was
spread over several passes and LLVM, so mending one would not have helped.
`split_definitions.cc` cuts the definition up before any of them sees it. It goes by height, not size, so that a long
function with many local ones stays whole. Literal tables skip the passes altogether.

| Processor seconds, for 1,000 and 10,000 parts | Before | After |
| --- | --- | --- |
| `rows`, a literal table | 0.36, 9.2 | 0.08, 0.38 |
| `ratios`, a literal list | 1.9, over 40 | 0.12, 0.62 |
| `case` | 0.22, 14 | 0.12, 0.78 |
| `case-strings` | 0.52, over 40 | 0.46, 4.3 |
| `guards` | 1.3, over 40 | 1.4, 14 |
| `do-bind` | 16, over 40 | 1.5, 16 |
| `do-maybe` | over 40, over 40 | 2.5, 24 |
| `where-all-live` | 1.1, over 40 | 1.1, 102 |

`where-all-live` still grows too fast: half of its variables are live at the middle. Passing up to 200 of them from piece to
piece was worse than not cutting (3,000 bindings: over 25 s against 6 s), so the limit is 32. Its time is in LLVM's
register allocator, and marking the one huge procedure `optnone` did not change that.

For ordinary programs the profile was cache misses on Core's nodes, which a `deque` had allocated two at a time. Taking them
from one arena, and skipping a round of the simplifier when no constant has changed, cut a cached compilation of `prover` from 0.28 s to 0.22 s.

## Call arity after all

The weaker rule fails for `State`: its lambdas are not marked, and marking them all would repeat the work of an action that is run twice, as
every action over lists is. So `forM_ xs (\x -> when (costly x) ...)` built a closure and a thunk for each item. `call_arity.cc` proves a lambda
one-shot from its callers, using the count of uses that copying thunks already had in place of Breitner's graph. A recursive search of that
shape went from 575 ms and 2,190 MB to 126 ms and 288 MB, where GHC takes 350 ms. It changed only three of the other hundred programs.

Shifts without branches were tried too, since each variable count makes three paths. `Connect` ran twice as fast in one noisy comparison, but
Salesman 48% slower and Tour 18%, and allocation did not change. They were dropped.

Fifty one-line idioms in `mtl`, `ST` and unboxed arrays then left one more under 0.9: `mapM (readArray table)` over three neighbours made its list, and
took 7.7 GB. A list of up to four items is now unrolled with a function five times as large as before. That took `Connect` from 657 to 233 MB too.
The loop takes 0.22 to 0.26 s of user time, and GHC's 0.36 to 0.54. Its 288 MB of fresh pages took from 0.05 to 1.1 s more on the shared machine.
