# Targets, and what was measured

**Status:** a record of findings, from the commits that it names or from its time.

Each figure is the latest of its kind, and most are from one run. Several predate the last changes to the runtime: the linked entries give commits and methods.

## Searches that share data

See [timings](timings.md), [placement](placement.md), [regions](regions.md), [lazy tables](lazy-tables.md) and [many machines](many-machines.md).

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| Ten new searches, 8x4 over 1x4; the six that share; the worst | 4; 3; 0.9 | 2.4; 1.5; 0.64 | No |
| `bench/searches`, likewise | 3.5 | 2.4 | No |
| The ten on eight machines; the worst | 3; 0.9 | At most 2.2; under 0.43 | No |
| The slowest of five runs over the fastest | 1.5 | Over 2 within fewer runs | No |
| An exchange of unboxed arrays | Half the link | 5% | No |
| Million objects that a thread seals, or decodes, in a second | 15 | 16 to 57, but 3.6 and 14.6 for a random graph | Mostly |
| Round trips in a round of tiny sparks | 8 | 38 | No |
| The worst node's pauses | 5% | 5 to 52%. Not measured with 16 threads | No |
| Lines in `graph`, `sched` and `policy`; in all of the runtime | 22,000; 35,000 | 30,400; over 45,000 | No |

Moving and collecting cost more than the work. Some node is in a major collection for much of each run, and serves nothing meanwhile. Data with cheap thunks cannot go as regions.
Evaluating those first gained two to six times in the simulator, and is the first thing to take up: c7edb971 has it.

## Tables and memo tables

See [tables](tables.md), [tables at scale](tables-at-scale.md) and [memo tables](memo-tables.md), which also have the smaller measures.

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| Million states a second on one thread | 5 | 4.9 | Nearly |
| Eight nodes: time over MPI's; gain over one | 1.5; 5 | 1.74; 3.5 | No |
| `kalah` and `ones` on `memoFix`, on eight nodes | 6 | 4.1 and 5.6 | No |
| The 15-puzzle to depth 34; efficiency; a loss of power | Right; 70%; right | Right in 134 s; 61%; right, at depth 32 | In part |

## Snapshots

See [snapshots](snapshots.md).

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| Faults in a job of ten minutes with a large heap | 3 to 25% added | Within them | Yes |
| The root's death in a short job whose heap grows fast | 15% | 23 to 67% | No |

## One machine

See [timings](timings.md), [unboxed arrays](unboxed-arrays.md) and [large heaps](large-heaps.md).

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| The new searches over tuned GHC; the worst | 2.5; 1.2 | 2.0; 0.86 | No |
| Flat programs over C++; the worst | 1.3; 2 | 1.5 to 1.7; 3.0 | No |
| Collecting, with 12 GB live | 20% | 42% | No |
| Compiling | A fifth slower | 0.88 of its time, on the flat programs | Yes |

## One heap

See [spilling](spilling.md).

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| A job that fits memory and disks does not fail | Always | Not with long boxed arrays, or graphs with no small cut | No |
| A heap over one node, against one large node | 3 | 4.3 if `main` builds it, and 15 or more for a memo array | No |
| A leak fails soon | Always | One into a map can take hours | No |
| 60 GB built by `main`, also with a loss of power | Right | 68 GB right in 743 s. No loss was tried | In part |

## Workers

See [workers](workers.md) and [regions](regions.md).

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| A fetch's round trip | A tenth more | In a job, less than before. A bare exchange on loopback takes 83% more | In part |

## Researchers' code

See [packages](packages.md) and [stored data](stored-data.md).

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| Unseen public programs that run unchanged | 15 of 30 | 20 of the 30 that GHC builds | Yes |
| The four packages, against GHC | None slower | 2.2 times its speed over 29 cases. Five on vectors had 0.35 to 0.87, on a busy machine | No |

## At full size

See [many machines](many-machines.md) and [checking promises](checking-promises.md).

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| Threads busy, of 1,000 | 90% | 92% | Yes |
| Readers of a hot thunk | 500 | 712, with one evaluation | Yes |
| Copies of a new module from any holder | 8 | 6 | Yes |
| A job of ten minutes loses a tenth of 30 machines, and its root | 25% added | 9% | Yes |
| The slowest 1% of 40 users' short jobs meanwhile | | 0.27 s, and 0.39 s in that minute | |
