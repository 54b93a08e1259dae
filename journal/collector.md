# Tuning the local collector

**Status:** partly in use.

This is about one thread, and an old space that was copied whole. `parallel-collector.md` and [large-heaps.md](large-heaps.md) have what changed since.

Once the optimiser worked, collection was a quarter of the time of prover and schedules, and 30 to 45% for connect,
typable and large sorts. `code-generation.md` says how times were compared on a noisy machine. Bytes copied are exact, so
I used them wherever they could decide.

## A larger nursery is not the cure

The nursery grew from 512 KiB towards 16 MiB whenever 4% of it survived. With the size fixed (single runs):

| Nursery | prover: copied | run | schedules: copied | run |
| --- | --- | --- | --- | --- |
| 0.5 MB | 207 MB | 0.74 s | 180 MB | 1.6 s |
| 2 MB | 173 MB | 1.04 s | 140 MB | 3.1 s |
| 16 MB | 113 MB | 1.28 s | 115 MB | 2.7 s |

A nursery 32 times larger does not even halve the copying, and makes the program and every copy miss the cache. It now
grows only when a quarter survives, which copies 9% more over twelve workloads. Never growing is wrong too: a lazy sieve
then takes 1.6 times as long, though sorting gets 18% faster.

## Dead thunks that keep streams alive

A search over permutations spent 37% of its time collecting, with almost nothing live. A thunk waits through two
collections and is promoted. It is then updated with a list and dies, but a minor collection cannot know that, so it
promotes every cell made since, and the list's last thunk, which starts the next round. Only a major collection ends it.

| Policy | Copied: permutations | knapsack | connect |
| --- | --- | --- | --- |
| A major collection after 8 MB of promotion | 93 MB | 64 MB | 52 MB |
| After 16 times the live data, if that is less | 35 MB | 62 MB | 36 MB |
| And old garbage buys major collections in place of minor ones | 11 MB | 19 MB | 9 MB |

When 10 KB is live, a major collection costs no more than a minor one, and nothing dead is old. So the garbage that one
finds, if it is over eight times the collection's cost, becomes credit, up to a nursery's worth, and each further major
collection spends its own cost. At worst that doubles a waste that has already happened. The three programs took 0.54,
0.76 and 0.62 of their time, and prover and schedules, which hold more, were unchanged. A cap of 4 MB made schedules copy 48%
more. A stream beside a larger live heap still has the problem: making every collection a major one shows that
over half of what prover and schedules copy is dead. Keeping survivors young for 2 to 16 collections copied 2 to 13% more,
not less. A third generation might help, but every holder of roots assumes that an old object moves only in a major
collection, so I did not try it.

My first guess was that eager promotion was to blame. Without it, twelve workloads copied 19% *more*, and connect twice
as much: the same cells are promoted one collection later.

## Indirections in old tables

A lazy table is promoted while its cells are still thunks. Each then becomes an indirection that only a major
collection removes, and a program that promotes little never has one. I suspected this from the profile of tour, where a look-up in a constant
array often took the path for an unevaluated element. A major collection now also runs after the program has
allocated 1,000 times what it would copy, which bounds the cost near 1%. It was measured only together with three changes
to the generated code.

## The copy loop

One branch-free path for objects of up to four words, prefetching their fields, with all remembered slots in one call,
gave 0.89 of the run time over six programs (best of five, not paired, so rough).

On large trees, 60% of the loop's samples were on the load of the header. The usual cure is a short queue between the
stack and the copy, to prefetch ahead. It did speed the collector up, and lost more than that afterwards, because it
interleaves structures that depth-first copying leaves in the order in which the program walks them:

| Queue | Map of 700,000: collector | whole run | typable: whole run | Ten programs |
| --- | --- | --- | --- | --- |
| None | 630 ms | 1,546 ms | 952 ms | 1.00 |
| 4 | 451 ms | 1,484 ms | 978 ms | 1.02 |
| 8 | 386 ms | 1,440 ms | 1,140 ms | 1.05 |
| 16 | 397 ms | 1,482 ms | 1,344 ms | 1.10 |

Promoting everything at once while over 60% survives changed the bytes copied by under 1%, since eager promotion already
catches what is built lazily. Neither this nor the queue was committed.

## Page faults

Up to 40% of a run that builds a large heap was the kernel clearing pages. On this virtual machine, touching 512 MB
took 250 to 340 ms in small pages. In huge pages it took 1,555 ms the first time and 25 ms the second, presumably once the
host had backed them. Huge pages stay on, and figures for large heaps here vary with what ran before.

The collector used to give back all but 16 MB of the side that it had emptied, and then had the same pages cleared again.
With 50 to 200 MB live, the kernel's clearing was 10 to 33% of the profile. That side now keeps what the next cycle will
fill, up to 256 MiB. Two alternating runs each, collector's seconds:

| | topswops | prover-check | typable | polyomino |
| --- | --- | --- | --- | --- |
| Giving pages back | 1.88, 2.40 | 1.36, 1.58 | 0.57, 0.40 | 0.78, 0.98 |
| Keeping them | 1.68, 1.05 | 1.60, 0.97 | 0.54, 0.33 | 0.98, 0.61 |

That is a gain on average, but no larger than the noise from the host.

I also built a thread that has the kernel clear pages ahead of the collector, since a task whose heap grows usually has idle
cores beside it. The collector's time fell and the program's rose. Whole runs, in ms, first and second of a series:

| | taxicab | topswops | typable |
| --- | --- | --- | --- |
| No thread | 1,719, 725 | 3,106, 2,189 | 1,445, 698 |
| The thread | 784, 1,281 | 2,417, 2,188 | 695, 862 |
| The thread, never preempting | 804, 961 | 2,795, 2,512 | 809, 932 |

Only the very first run was slow without it, which again measures the host backing its pages. With warm pages it lost. I did not commit it.

## Lazy trees beside a megabyte of live data

In `tiling`, collection was half of the run. The whole search tree hangs from dead old thunks, so a quarter of the nursery
survived, the nursery grew to 16 MiB, and that changed nothing. The credit for major collections was capped at 512 KiB, which
had been right only for the small nursery. My earlier try of a larger cap had asked the wrong question. What matters is whether a
major collection copies less than the minor ones have been copying. While it does, garbage now buys eight times its size in them.

| Copied, and collector's ms | hamming | tiling | listing | prover | schedules |
| --- | --- | --- | --- | --- | --- |
| Before | 455 MB, 936 | 641 MB, 1,445 | 224 MB, 254 | 315 MB, 194 | 950 MB, 628 |
| Cheaper than a minor one; credit equal to the garbage | 128 MB, 192 | 417 MB, 594 | 281 MB, 243 | 317 MB, 196 | 948 MB, 600 |
| The same, with eight times the credit (in use) | 128 MB, 241 | 470 MB, 540 | 224 MB, 297 | 315 MB, 303 | 948 MB, 688 |
| Up to twice a minor one | 152 MB, 178 | 509 MB, 366 | 273 MB, 202 | 316 MB, 198 | 948 MB, 593 |

The third row ran beside a heavier load, so compare its bytes. A major collection's bytes are cheaper than a minor one's here, because
the same few objects stay in the cache. prover and schedules gain nothing: what they hold is 10 to 30 times what a minor collection copies.
