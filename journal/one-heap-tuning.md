# Sharing one heap well

**Status:** in use. The manual has the present details.

**Problem.** On 32 threads, programs that share lazy data spent 10 to 50% of their time in collections, and some gained little over one thread.
`bench/stops.py` split each collection into stopping, shared tracing and the rest.

Times are milliseconds on a quiet 32-core virtual machine, at `medium`, as medians of three, with the collections' part in brackets. Runs of
one build differ by up to a tenth, so smaller differences mean nothing. A build often has several of these changes: each table shows programs
that only its change touches.

## Indirections in lazy tables

`partitions` kept 30 threads busy, and took 1,149. With more frequent major collections, which copied everything, it took 703. So the cost was
the indirection between an array's slot and its value: a second miss for each look-up. The major collection that tidies is paced by allocation,
and a dynamic programme allocates little.

| Option | `partitions` | `guillotine` | Verdict |
| --- | --- | --- | --- |
| Before | 876 to 1,149 | 414 to 506 | |
| Major collections 25 times as often | 703 | 385 | They cost other programs up to 5%. Not committed |
| The reader stores the value back in the slot (c1240bc) | 389 | 267 | Chosen. `guillotine` at `large` went from 2,171 to 873 |

A young value is not stored back, which spares the barrier. I left the fields of constructors alone, since a thunk is mostly promoted next to its parent.

## Streams below dead old thunks

A middle generation would end such a stream's promotion only until the next outer thunk grew old. So those thunks are kept young instead (2045672).
Megabytes promoted, on one thread:

| What stays young, from a running task's stack | `beside` | `listing` | `schedules` | `stages` | `connect` | `parsimony` |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 652 | 991 | 614 | 67 | 11 | 193 |
| Closures | 46 | 731 | 614 | 42 | 13 | 193 |
| Anything | 46 | 738 | 413 | 20 | 0 | 186 |

The 46 are `beside`'s table. On 32 threads it went from 457 (201) to 389 (120). I had taken `parsimony` for the typical victim, but what it promotes is live.

The first allowance was 1/32 of a nursery, and closures always had it. `bsynth`, whose data is mostly thunks, then copied 1,123 MB of survivors in
place of 638. Now it is at most 32 KiB, and a thread that overdraws it steps down to closures, and then to nothing (4ac6c14). A closure that stays young
also denies barriers to every frame that holds it, so nothing stays after a collection that has searched many roots.

## Marking against copying

In `extensions`, 39% of a major collection's samples were on the load of a word of marks. A line of marks covers 4 KiB, and a structure that was
filled lazily is scattered, so all threads write the same lines.

| | `extensions` | `cayley` | `parsimony` | `schedules` | Nine programs |
| --- | --- | --- | --- | --- | --- |
| Marking | 309 (167) | 251 (121) | 489 (202) | 381 (167) | 1.00 |
| Prefetching the marks | 342 (196) | 228 (101) | 460 (177) | 366 (156) | 0.99 |
| Prefetching them for writing, and along lists | 443 (305) | 228 (107) | 445 (184) | 359 (153) | 1.02 |
| Growing fourfold between major collections, with the prefetch | 294 (155) | 236 (109) | 465 (169) | 359 (150) | 0.96 |
| Copying everything | 281 (130) | 195 (74) | 405 (141) | 313 (107) | 0.89 |

On four threads copying everything took 1.06 times as long. On six larger runs it took 0.96, but 1.12 on `rosters`, whose lists are in order. So many
threads copy up to 16 MiB each, and beyond that only what is new (ba48956): 0.95 on those six. It costs a second copy of that much memory.

## One long list

`items` reached 52% of what independent copies do. One thread traces its list of a million cells while 31 wait, which took 116 of 515. Thieves
spend another 9% of all time on the one queue that has the sparks.

| Change | Collections of `items` | |
| --- | --- | --- |
| Not offering the rest of a list, which only moved it to a cold cache (2b31f6d) | 116 to 83 | |
| Prefetching 768 bytes ahead (fb47cf2, there only while few lanes have work) | 116 to 87 | `predictor`: 82 to 55 |
| No compare-and-swap for constructors, as in GHC | 96 | No gain on six others. Not committed |
| Steals of 800 µs in place of 200 | | The run went from 429 to 444. Not committed |

It now takes 429, which is 56%. Only a tracer that can start in the middle of a list would end the wait.

Tracing each weak task on the thread that ran it (013ab0a) showed no gain: `tiling`, for which it was meant, still has one thread do most of each major collection.

## Do the locks show?

| Share of all samples, 32 threads | The tasks' lock and what it guards | Stealing, with the queues' latches |
| --- | --- | --- |
| `hanoi` | 8% | Under 1% |
| `items` | Under 1% | 9% |
| `guillotine` | Under 1% | 11%, beside 43% idle |
| `colouring` | 1% | Under 1% |

In `hanoi`, 256 readers each read 256 results in order, and each result woke them all. A thread with ready tasks seldom steals, so the threads passed
the readers round while the sparks that made the results waited. A queue without a lock would only have done that faster. Now a task that resumes in
vain is followed by a spark (722f7a8): 829 became 726.

A thief never waits for a latch, and those samples are mostly of threads with nothing else to do. A quarter as many steals gained nothing, so
I did not build a deque without one.

## Failing within the limit

A search without a base case reached 1.3 to 1.55 GB under a limit of 1 GiB on 32 threads. Its sparks took eight times the memory of its heap, and the loop counted them
only when it next came round. Each thread also held huge pages in reserve, and the error message's summary copied the heap. With those mended (efd2132, d137943) the peak is 976 MiB.

## Resident memory

Nurseries of at most 4 MiB would come near the aim of 10 MB a thread, and took 1.16 times as long on `pegs` and about 1.2 on `visited`, in single runs. A cap of 48 MiB
gained nothing. The cap stays at 16 MiB, and the aim is missed.
