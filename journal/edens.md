# Edens: a private space for each thread

**Status:** in use. [The manual](../docs/runtime.md#the-collector) has the present rules.

**Problem.** On unseen programs 32 threads had only 3 to 5 times the speed of four, and one program was faster as eight nodes than as one heap.

## Where the time went

One run each of `bench/stops.py blind-2 --size large --nodes 1x32` at 56b48a26, on an idle 32-core EPYC virtual machine. Shares are percentages of all threads' time.
*Width* is what a minor collection kept over what its busiest thread kept. *Copying* is the time of tracing times its width over 32, and *waiting* is the rest of the stops.

| Program | Seconds | Evaluating | Copying | Waiting | Asleep | Kernel | Width | GB/s allocated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| folding | 7.2 | 22 | 8 | 33 | 51 | 2 | 7 | 9 |
| crossings | 5.2 | 70 | 12 | 8 | 6 | 2 | 22 | 27 |
| homometric | 5.4 | 49 | 14 | 26 | 13 | 3 | 11 | 32 |
| countdown | 3.2 | 72 | 5 | 13 | 5 | 2 | 16 | 97 |
| zaremba | 4.6 | 41 | 32 | 14 | 8 | 11 | 24 | 22 |
| detachment | 4.3 | 55 | 6 | 19 | 21 | 3 | 9 | 45 |
| containers | 3.0 | 74 | 2 | 15 | 3 | 4 | 11 | 84 |
| dispersion | 2.5 | 82 | 1 | 6 | 7 | 1 | 12 | 45 |

The columns overlap, since a thread may sleep through a stop. Waiting was 6 to 33%. But the larger cost hid in *evaluating*. These are separate one-thread processes, which share nothing but the machine, in milliseconds each:

| Copies, and their nurseries | homometric | detachment | crossings | containers |
| --- | --- | --- | --- | --- |
| 1, 512 KiB | 1,620 | 3,324 | 1,983 | 620 |
| 1, 16 MiB | 1,388 | 3,026 | 1,930 | 585 |
| 32, 256 KiB | 2,123 | 4,696 | 2,619 | 813 |
| 32, 512 KiB | 2,178 | 5,316 | 2,554 | 804 |
| 32, 4 MiB | 2,439 | 5,590 | 2,893 | 767 |
| 32, 16 MiB | 4,404 | 7,455 | 3,913 | 1,342 |

So **the limit** is about 23 times one thread, and nurseries of 16 MiB alone cost 1.4 to 2.0 times that. One thread shows the opposite, which is why the study on eight cores missed it. The shared heap
could not use small nurseries, since each stop waits for the thread with most to copy.

`semigroups` is not the runtime's fault. It stops sparking twelve levels from the bottom, where one subtree holds a large part of all the work.

## Options

| Option | Result |
| --- | --- |
| Keep a running task's nearest closures young whatever else overflows (8fa3cc63, reverted in e633902e) | `homometric` promoted 1,262 MB against 1,233, and its older version 3,807 in both |
| Small nurseries with quicker stops | Not built. 512 KiB fill in 130 µs, and an empty stop takes 35 to 140 |
| Private young generations that last across runs, as in OCaml or GHC's local heaps | Not built. Every reader of the heap would need a barrier: the scheduler, packets, snapshots, spilling |
| Publish by raising a floor, with no copy | Not built. It publishes the task's suspended thunks too, so every later update publishes again |
| **An eden that is empty whenever its run stops** (acd204eb) | Chosen. Nothing outside `Machine::enter` changed |

An eden has no ageing, since what survives a run must be public anyway. Before building it I turned ageing off on one thread, with a nursery of 512 KiB. That took 1.04 of the time on 19 blind programs and 1.02 on 38 others. Only
streams below a dead thunk lost much: both `homometric`s took 1.6, and `kolakoski` 1.35.

Generated code gained no test. Edens lie in another 16 GiB than the nurseries, so the comparison with `hp` that told young thunks from old ones now also tells private from public.

## What it gains

Seconds at `large` on one node of 32 threads, on an idle machine, in alternating runs. *After* also has [the small gains](small-gains-on-one-core.md), as they were at b39facad. Every answer was right.

| Program | Before, two runs | After, three runs | After with `-edens`, one run |
| --- | --- | --- | --- |
| folding | 7.2, 7.9 | 4.7, 4.9, 4.1 | 5.4 |
| crossings | 5.2, 5.7 | 4.5, 4.7, 3.6 | 4.4 |
| homometric | 6.3, 6.3 | 3.8, 4.2, 3.1 | 6.3 |
| countdown | 3.8, 4.0 | 1.7, 1.8, 1.4 | 1.9 |
| zaremba | 5.4, 4.7 | 3.6, 3.7, 2.9 | 4.9 |
| detachment | 5.0, 4.8 | 3.6, 3.9, 3.2 | 5.2 |
| containers | 3.0, 3.7 | 2.2, 2.4, 2.0 | 3.1 |
| restack | 11.5, 13.4 | 8.8, 8.8, 7.2 | 13.6 |
| meanders | 5.6, 6.4 | 4.6, 4.8, 4.2 | 6.3 |
| pointsto | 7.3, 7.1 | 5.7, 6.4, 5.4 | 6.4 |

That is **1.5 times** the speed in the mean, of which about 1.3 is the edens'. I had profiled all ten programs. Minor stops fell from 4,903 to about 700 for `detachment`, and from 2,526 to 20 for `containers`.

The machine drifted by a quarter between runs. Within that, nothing could be told apart in one run each: edens of 256 KiB, resting at a quarter or at all surviving, nurseries of 4 or 28 MiB, and no prefetching.

## Nurseries of 64 MiB

With edens, a nursery's size no longer decides what fits the cache, and only gives survivors time to die. `hanoi` promoted 9 GB and `resistors` 18. With up to 64 MiB for each thread
(c9ef590c) that was 4.6 and 12.7. These are medians of three runs at `large` on 32 threads of an idle machine, in seconds.

| Most for a thread | hanoi | resistors | crossings | restack | zaremba | meanders | folding | pointsto | cospectral | steiner |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 MiB | 2.63 | 5.31 | 3.91 | 7.95 | 3.16 | 4.55 | 4.55 | 5.52 | 2.30 | 3.29 |
| **64 MiB** | 2.10 | 4.41 | 3.35 | 6.96 | 2.93 | 4.23 | 4.39 | 5.48 | 2.26 | 3.16 |
| And old space that grows three times as fast | 2.19 | 4.42 | 3.46 | 6.90 | 2.87 | 4.17 | 4.30 | 5.45 | 2.28 | 3.35 |
| And nurseries that grow twice as fast | 2.03 | 4.64 | 3.35 | 7.31 | 2.91 | 4.37 | 4.48 | 5.14 | 2.30 | 3.36 |

That gains 9% in the mean, and the last two rows nothing more. It costs up to 70 MB more for each thread, within the same sixteenth of the limit. Two rules came after that timing: a nursery passes 16 MiB
only while a tenth of it survives, and the edens may then hold eight nurseries' worth between collections.

## A loop for evacuations

Evacuating took 2 to 13% of the processor time of `bench/blind-4` on 32 threads, at about 25 ns an object. The collector's general loop runs about 130 instructions for each, to avoid branches. These are its samples on one thread with `+edens`, stops
included, over those of the general loop. The builds ran at once on one core of a crowded machine.

| Loop | pareto | motifs | restack | zaremba |
| --- | --- | --- | --- | --- |
| The general one, with prefetches ahead of both objects | 0.80 | 1.03 | 1.09 | 0.93 |
| That, with a branch for each field | 0.80 | 0.86 | 0.89 | 0.93 |
| One of its own, without branches or prefetches | 0.90 | 0.84 | 0.89 | 0.97 |
| That, with prefetches | 0.83 | 0.82 | 0.82 | 0.80 |
| **That, with a branch for each field** (21adf83c) | 0.70 | 0.57 | 0.71 | 0.80 |

I expected the count of instructions to matter most. But a third of the time is the wait for an object's header, and a predicted branch lets the next wait begin sooner. It gains about 2% of all the time.

## Where it meets other mechanisms

| With | What happens | Test |
| --- | --- | --- |
| A death, a drain, a snapshot, spilling | They act between runs, when edens are empty | `stress.py --idioms` and `simulate` with `+edens` |
| `ST`, and arrays under construction | Writes are logged. The array reaches others only through a deferred update | `test_survives_constant_evacuation` |
| `minimise` | The board's calls keep no value, so they stay in the eden. An attempt ends the run | `simulate --shapes minimise` with `+edens` |
| Tables, memo tables, kernels, long operations | Their calls evacuate first. If they are frequent, the eden rests | `tests/programs` with `+edens`, by hand |
| Copies of thunks, and evaluating ahead | A run that is sampled, intercepted or given goals has no eden | `simulate` with `+edens` |
| A selector | An evacuation evaluates it, as a collection does | `stress.py --idioms` |
| A failure | `Raise` evacuates first, so deferred updates are completed | The generated programs of `test_stress.py` |

## Wrong guesses

- I took the long lists that one thread promotes for a failure of [suspended work](one-heap-tuning.md) to stay young. They hang on a spark's input, which grows old while the spark waits.
- An evacuation first traced the stack. A stream below an old thunk then went to the nursery, and one thread promoted it in a stop: 2,217 MB for `homometric`. With deferred updates first it was 284, though the drafts of maps came in at the same time.
- An eden first rested once a quarter survived. `zaremba` and `crossings` then hardly used one, and took less processor time when they did.

## What is left

- A stream is copied once if its thunk has left the eden: 16% of all that `homometric` allocates. Only ageing that lasts across runs would end that.
- `folding` and `restack` sleep for 35 to 50% of the time, while `main` walks long lists. One thread then also does most of each collection.
- `zaremba`, `meanders` and `pointsto` still stop for a quarter to a third of the time. Those stops are wide, and copy what really lives: 12 to 15 GB are promoted, and 4 to 7 GB copied again by major collections.
- A run whose node copies thunks through an interceptor has no eden.
