# Parallel programs that nothing was tuned to

**Status:** a record of findings, from the commits that it names or from its time.

**Problem.** On 17 searches, 32 nodes were 2.1 times as fast as threaded GHC. But every rule of the scheduler and the packer had
been chosen while looking at those 17, and most of them spark in one way: `parMap` down to a depth, with small inputs and results.

**Method.** I wrote two sets of ten, each program in another style of parallelism, from what a user of the `parallel` package
would write. Sizes were chosen under GHC. The first run under Lazuli at `medium` is the one below: single runs on an idle 32-core
machine, with GHC tuned for each. They are `bench/workloads/idioms.json` (e4412c1) and `patterns.json` (f98d0b5).

| Program | Style | 1 node | GHC | 32 nodes | GHC `-N32` | GHC / Lazuli |
| --- | --- | --- | --- | --- | --- | --- |
| golomb | Iterative deepening | 40.6 | 52.8 | 2.46 | 2.44 | 0.99 |
| knights | `par` along a list | 3.9 | 12.9 | 0.32 | 0.93 | 2.87 |
| sudoku | `parBuffer` | 9.7 | 19.7 | 0.71 | 1.57 | 2.22 |
| colouring | No cut-off | 5.7 | 15.1 | 0.34 | 0.95 | 2.80 |
| primes | `parBuffer`, endless list | 15.6 | 14.6 | 3.17 | 0.88 | 0.28 |
| beam | Short rounds | 5.8 | 16.6 | 1.71 | 1.07 | 0.62 |
| beaver | Skewed tree | 16.2 | 31.9 | 0.99 | 1.56 | 1.58 |
| topswops | One producer | 3.3 | 6.5 | 2.52 | 1.27 | 0.50 |
| pegs | Sets split and joined | 11.5 | 18.7 | 4.24 | 1.94 | 0.46 |
| tiling | Lazy rose tree | 15.6 | 28.3 | over 25 | 2.11 | under 0.08 |
| wordsum | Lines of a lazy text | 6.0 | 17.3 | 0.93 | 3.73 | 4.02 |
| goldbach | `parListChunk`, cheap items | 7.4 | 14.0 | 6.44 | 1.88 | 0.29 |
| pancake | One large shared Map | 14.5 | 43.9 | 4.68 | 14.9 | 3.18 |
| hughes | Pipeline of lazy trees | 8.6 | 25.8 | 0.88 | 1.43 | 1.63 |
| grundy | A chain of sparks | 3.3 | 16.0 | 7.62 | over 20 | over 2.6 |
| listing | Long results | 10.3 | 16.3 | 2.57 on 16 | | |
| closeness | `parTraversable` | 4.5 | 10.2 | 0.37 on 16 | | |
| taxicab | Merge sort | 4.3 | 9.6 | 2.48 on 16 | | |
| anneal | First few successes | 9.6 | 18.4 | 0.71 on 16 | | |
| knapsack | Eldest brother first | 2.2 | 4.2 | 1.41 on 16 | | |

The series ran out of time before the last five, so their figures are from 16 cores of a shared machine, a few commits later. The
second set came after the fix for `tiling`. GHC's sequential runs are not tuned.

Every answer was right, and one core held up: 1.9 times GHC's speed on the first set and 2.4 on the second. The cluster did not.
**The first set's mean was 1.0 times GHC's speed without `tiling`, against 2.1 for the programs that we knew.**

## A rule that spread

`tiling` was slower on eight nodes than on one, and the root sent two thirds of all bytes. A thunk was not lent with a spark if its
code had ever read a thunk of shared code, and that mark was itself passed on and never cleared. Each state of `tiling` holds the
lazy list of pieces laid so far, which brothers share. So every code was soon marked, and the root grew the whole tree for its readers.

I first planned a finer rule: by object, with a bound on the home's time for each chain. Before building it I tried having no rule.
Seconds on 16 simulated nodes (`predict`):

| | tiling | prover-check | typable | topswops | pegs | polyomino |
| --- | --- | --- | --- | --- | --- | --- |
| The mark spreads | 8.63 | 1.06 | 1.93 | 4.09 | 2.26 | 0.38 |
| Only to thunks that read their own code | 0.51 | 0.98 | 1.21 | 3.51 | 1.84 | 0.42 |
| It does not spread (89884d0) | 0.50 | 0.99 | 1.71 | 3.77 | 1.88 | 0.39 |

The rule had been added for `prover-check`, which no longer gained from it. I removed it. Counting a wait for a lent or parked thunk
as a wait for data, so that `transpose` would stay at the root, made `prover-check` no faster (1.2 to 1.4 s).

## A lent subtree stays alive

On a cluster `tiling` spends half of its time collecting, against a third on one node. I printed what each phase of a major collection
keeps. 98% was reached only through holds: a subtree lent with a spark is held for its lender until the lender's next collection finds
the placeholder dead, and by then the spark has grown the tree. Collecting at the lender soon after each such loan, judging that cost by live
data, and hurrying after each release took `tiling 4 3` from 0.46 s to 0.37 s on 16 simulated nodes, and `hughes` from 1.2 s to between 1.1
and 1.9 s. The held bytes did not fall, since a spark of 2 ms is over before any release can come. I kept none of it. Holding such a thunk
weakly would end the cost, but would evaluate it twice whenever the lender does want it, as in `bigheap`.

## Integers

`primes` was 0.94 times GHC's speed on one core, with over half of its time in GMP. Dividing numbers of a few limbs in place, and by one limb
without inverting it, took 5.2 s to 4.3 s, against GHC's 4.6 s. Both call the same GMP for the rest, so no large gain is left.

## A third set

Eight more programs (`kinds.json`, 8ad4885) share tables and trees between sparks. First figures, single runs on 16 cores of a shared
machine, with sequential GHC at `-A4m`:

| Program | GHC, one core | 16 nodes | |
| --- | --- | --- | --- |
| stages | 10.0 | 0.50 | |
| unbalanced | 19.5 | 1.34 | |
| semiring | 15.0 | 1.75 | 27,000 fetches |
| kdtree | 11.5 | 2.58 | |
| protocol | 7.1 | over 12 | 2.3 s on one node |
| rewriting | 10.8 | over 12 | A smaller case: 2.7 s, and 0.5 s on one node |
| partitions | 17.0 | over 12 | A smaller case: 3.3 s, and 0.1 s on one node |

`waerden`'s size was chosen later, so it has no first figure. The last three do some tens of nanoseconds of work for each shared object
that they read, which is less than moving it costs. A cluster cannot gain there, and the aim is only not to lose. The one sure way would be for
the root to evaluate again what a slow borrower has begun, and a thunk must not be evaluated twice unless something fails.

A third of `protocol`'s processor time was in the hash table that finds an object's address, all of it cache misses. The table had just replaced
an array that shadowed the heap, because few objects had addresses any more. A shared input still has one for each object. An index
in stretches of 512 bytes keeps the order of the heap without the array's size. On 16 nodes, two alternating runs each:

| | protocol | prover-check | semiring | kdtree | pegs | dag |
| --- | --- | --- | --- | --- | --- | --- |
| Hash table (e141113) | over 9 | 1.1, 3.0 | 1.0, 3.4 | 1.7, 1.9 | 3.5, 3.6 | 1.8, 2.2 |
| Stretches | 4.6, 6.3 | 1.2, 2.4 | 1.2, 2.6 | 2.0, 2.1 | 3.7, 3.8 | 2.0, 2.2 |

It costs up to a tenth where addresses are sparse, and removes much of the worst case.

## Lesson

A mean over tuned programs said little about the next program. The failures were cliffs, each from one heuristic meeting an
idiom that it had not seen, and a cliff costs more than any tuning gains. [Performance](../docs/performance.md) has the present figures.
