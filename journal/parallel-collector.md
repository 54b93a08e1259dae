# Collecting one heap with many threads

**Status:** in use. The manual has the present details.

Separate nodes each collected alone. With one heap, 32 threads fill their nurseries about once a millisecond, and all of them wait for
whatever a collection does on one. Figures are from a quiet 32-core virtual machine unless they say "busy", in which case only large
differences mean anything. Phases were timed with a temporary probe. On this machine a miss to another core's cache takes 220 ns, and the
first touch of a page that the host has not backed takes 1.5 to 4 ms a megabyte.

## Stop together, or keep nurseries private

Private nurseries need no stop, but promote at every update of a shared thunk, which is all that a memo table does. I built the stop, and
kept the rival for the case that searches with independent branches lost over 5%. `docs/collector.md` has that comparison: they lose nothing, so it was not built.

## The old space: copy, or mark in place

Two copied halves peaked at over four times the live data, and clearing fresh pages was 30% of `taxicab`. Now dense chunks are marked in a
bitmap, whose population count gives each chunk's density for next time. Holes are not reused: a chunk under 70% is copied out instead,
which keeps allocation a pointer bump and keeps the depth-first order. One thread, busy:

| | taxicab | topswops | typable |
| --- | --- | --- | --- |
| Copying: peak MB, kernel seconds | 765, 2.4 | 499, 1.6 | 209, 0.5 |
| Marking dense chunks | 445, 0.7 | 307, 0.3 | 131, 0.2 |

The first loop for this was twice as slow as the old one on small heaps (prover 0.70 to 1.36 s), because a lambda was not inlined and every
object checked for room. It is level again.

I also built chunks that are never scanned and are freed whole, for data that arrives in bulk. Nothing wanted them: such data has thunks
that get updated, and a few crumbs of it outlive the rest. They were never committed.

## Sleeping is contagious

I expected a collection of nothing to take 15 µs, and measured 150 to 500. The times were of two kinds, about 35 µs and about 500. Threads
spun for 100 µs before they slept, and waking them took 120 µs, so those woken first slept again before the next step. One slow thread set
that off for several collections. With a spin of 5 ms (cb73273), the sweep of `prover` fell from 28 ms to 2 in all. The helpers yield as they
spin, and the leader does not, since everybody would wait while it got its core back.

## Waiting for memory

At first a thread copied 200 to 330 MB/s, a third of what one does alone. Nurseries no longer fit any cache, and the compare-and-swap waits
for the line and for all earlier stores, so misses did not overlap.

| Slots in flight | visited: minor collections, 16 threads, busy | visited: run | typable: run | kdtree: run |
| --- | --- | --- | --- | --- |
| One | 1,886 ms | 3.66 s | 0.36 s | 0.48 s |
| A batch of 8 (75c1c33) | 737 ms | | 0.49 s | 0.57 s |
| A batch of 32 | 667 ms | 2.66 s | 0.73 s | 0.63 s |
| Eight lanes (ee38226; other parts had changed too) | 655 ms | | 0.40 to 0.46 s | 0.64 to 0.68 s |

Batches interleave structures, and the program pays for that afterwards, as `collector.md` found for a queue. A lane has its own stack and its
own piece of the old space, so each structure stays in order. That won back most of `typable`, but not `kdtree`, whose collections are
mostly one list and its selectors; I did not find why it is slower than with one slot in flight.

Lanes did nothing for a lone thread (eight programs, 0.88 to 1.38 of the time without them, and slower in five), so only shared collections
use them. Two more ideas for long lists changed nothing that I could measure, and were not committed: dropping the compare-and-swap while only
one thread has work, and prefetching 512 or 2,048 bytes either side of each cell.

## Page faults stop everybody

Each thread took a new huge page when its last ran out, so 80 faults of 5 ms fell in 80 different collections. Now all threads touch one
together when free chunks are few. The minor collections of `alignment` went from 119 ms to 40 (8 threads, busy). Where the host has already
backed the pages it changes nothing.

## The size of shared nurseries

Seconds on 32 threads, best of two:

| Nursery | semigroups | colouring | alignment | prover | schedules | stages | sudoku |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 MiB | 0.42 | 0.42 | 0.67 | 0.52 | 0.49 | 1.22 | 0.93 |
| 4 MiB | 0.37 | 0.39 | 0.66 | 0.42 | 0.47 | 0.70 | 0.69 |
| Doubling to 16 while collecting takes 8% of the time (75c1c33) | 0.42 | 0.55 | 0.86 | 0.41 | 0.44 | 0.65 | 0.66 |
| The same, to 32 | 0.47 | 0.56 | 0.95 | 0.37 | 0.31 | 0.67 | 0.70 |

That rule grew nearly every nursery to its limit, since a few stops are always slow, and programs that allocate fast then ran out of
bandwidth. The rule now compares the shortest of four stops with what the larger nursery would cost, which is a price for each byte.
`colouring` is back at 0.43 s and `alignment` at 0.49.

A cap of 8 MiB would come near the aim for resident memory, and cost about a tenth where nurseries grow (`visited` 3.06 s against 2.66, `cayley`
0.30 against 0.26). Time is what users wait for, so the cap is 16.

## What is not settled

I tried letting the old space grow by 2.5 times the live data, never leaving fresh chunks in place, smaller survivor spaces, and 4 or 16 lanes.
None moved `probe` or `memotrie` by more than 7%, so leaving chunks in place costs them no locality. On `visited` the host was taking processors
away at the time, and two runs of one setting gave 4.1 and 5.6 s, so that comparison says nothing. It does show a weakness: yielding helps when
this kernel shares out the cores, but a host that stops a virtual processor stops every thread at the next collection.

A middle generation would need a barrier for old values too, and a way to keep weak tasks whose blackholes it does not trace. I did not build it.
[Sharing one heap well](one-heap-tuning.md) has what was done for streams instead, and where marking lost.

## Figures from earlier builds

On a 32-core virtual machine, through a local cluster: `bench/run.py NAME --threads 32 --no-ghc --show max_collection_seconds`. The baseline is
the release cb4f119, in which each of 32 nodes collects a heap of its own.

| Independent searches at `large`, seconds, one run | queens | sat | semigroups | clique-count |
| --- | --- | --- | --- | --- |
| 32 nodes of the baseline | 1.40 | 2.48 | 2.38 | 1.90 |
| One node of 32 threads | 1.36 | 2.40 | 2.38 | 1.81 |

| Measure | Aim | Measured |
| --- | --- | --- |
| A collection in which almost nothing survives, on 32 threads | | 35 to 140 µs |
| One thread beside one node of the baseline, 16 workloads | Within 5% | 0.96 of the time; the worst is 1.07 |
| 32 threads beside 16 spinning processes, 8 workloads | 2.5 times the idle time | 1.3 to 1.9 times |
| Peak resident memory on 32 threads | 2.5 times the live data, plus 320 MB | `semigroups` 243 MB. **Missed** where the nurseries grow: `prover` takes 970 MB with 40 MB live |
| A breadth-first search on `IntSet`s with 12 GB live, on 32 threads, in one run | A fifth of the time | **Missed**: 42% |
| A node of 32 threads after that job | | 22 MB |

Collecting takes 5 to 15% of most runs on 32 threads, and 30 to 50% where much survives or one long list does (`resetword`, `rosters`, `taxicab`, `listing`).

## The rules of pacing

| Decision | Rule | Reason |
| --- | --- | --- |
| A lone thread's nursery | 512 KiB. It doubles, up to 16 MiB, while over a quarter survives | It fits the core's cache |
| The nurseries of several | 4 MiB each. They double, up to 16 MiB, while even the shortest stops take over 0.1 ms a megabyte and a sixteenth of the time | A larger nursery costs memory bandwidth, and the cost of a stop depends on the machine and its load |
| A major collection | When the old space, holes included, reaches 2.4 times the live data; sooner near the limit | Memory |
| More room, on several threads | Between major collections the old space may grow by half of all that they have traced: up to 12 times the live data, 128 MiB for each thread but one, and a heap of an eighth of the limit | A search in rounds would trace a small heap hundreds of times, whereas pages are paid for once |
| Promoting at once, on several threads | For eight collections, after one in which 60% of many survivors survived again | It saves their second copy |
| A major one in place of a minor | While that is cheaper | A dead old thunk has all that was later hung on it promoted |
| A major one to tidy | When it would cost under 1% of the time since the last | Only it removes the old indirections outside arrays |
| Copying in place of marking | With six busy threads or more, and under a quarter of the limit: all of an old space of up to 16 MiB a thread, and otherwise what is new | Threads fight over the marks of objects that are not in order |

`LAZULI_NURSERY_BYTES` fixes the nurseries' size, for tests. With `--log-level trace`, a node logs each collection's times and
sizes, and `bench/stops.py` sums them for a workload.
