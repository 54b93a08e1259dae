# Running a node's threads

**Status:** in use. The manual has the present details.

**Problem.** A node was one thread that evaluated and ran the protocols in turn. With one heap for a machine's cores, the
protocols (about 7,000 lines that read and change the heap, written for one thread) must run beside many evaluators, without
slowing them and without a wrong answer.

**Decision.** The loop stays evaluator 0, and stops the job's other evaluators for protocol work. Only segments, which are
large, evaluated and sealed, are packed and unpacked beside them. Three rivals were built, and none was faster.

## When to stop

A stop costs 5 to 30 µs. Stopping after each of the loop's slices, as one thread did for free, would take up to a quarter of the
time. So the loop measures the cost, and each reason for stopping gets a fixed share of the time. With one thread the cost is zero, and
the same rule gives the old behaviour. A node without peers then makes 10 to 100 pauses a second.

We guessed that such pauses would be empty. They took up to a tenth of a short job at 16 threads, nearly all of it in naming
sparks: it was priced at 4 ns a word, and costs 20 to 100 ns when other cores have written the data. It is now charged by the clock.

## The rivals

With peers, the busiest node is paused for 15 to 50% of a job that shares data. Seconds are medians of three on four nodes of four
threads, on 16 cores of a busy machine, where runs differ by about 15%:

    bench/run.py NAME --nodes 4x4 --no-ghc --show max_pause_seconds -- --link-round-trip 2 --link-rate 120

**All of `graph/` beside the evaluators.** A *relaxed* pause lets the evaluators run, but holds back collections, so that raw
values stay valid. Used around every message and step, it gave a wrong answer in its first ten programs (`predictor`), and seven others ended
with no data sent. The unpacker gives a placeholder its value before it fills the fields, and many places read a thunk's header twice.
We did not land it.

**Only packing and unpacking** (`b538a0c`, removed in `dcb2914`). Packets from 1 KiB are unpacked in a relaxed pause, and their
values withheld until they are whole. Packing is relaxed until it meets a thunk.

| | Stopped: time, paused | Relaxed: time, paused |
| --- | --- | --- |
| `bufferedtext` | 1.21, 0.50 | 1.25, 0.26 |
| `cayley` | 1.34, 0.23 | 1.37, 0.11 |
| `dag` | 1.69, 0.17 | 1.80, 0.17 |
| `kalah` | 2.04, 0.58 | 2.13, 0.51 |
| `kdtree` | 1.54, 0.35 | 1.55, 0.30 |
| `predictor` | 0.87, 0.34 | 0.81, 0.10 |
| `semiring` | 1.29, 0.48 | 1.16, 0.35 |
| `share-closures` | 0.56, 0.12 | 0.62, 0.17 |
| `tardy` | 1.01, 0.29 | 1.23, 0.34 |

It takes a quarter off the pauses, and the mean time is 3% longer. While the loop is busy, most threads are waiting for what it
is moving, so letting them run gains nothing. The limit is the one thread's work, and that is spread widely: no function
has more than a third of it in more than one program. It may be worth trying again on nodes of 32 threads with peers, which we
could not measure.

**A thread of its own for the loop** (`2fcc2d1`, with `LAZULI_OWN_LOOP=1`; removed in `2bdae8e`). Over ten programs it took 0.75
to 1.15 times as long, with a mean of 0.98, and `queens` 1.15. A message already interrupts the loop's slice by a signal, and
a thread more than there are cores must take one from an evaluator, which then holds up the next stop.

## Idle threads

They search for 1 ms, yielding the core every 10 µs, and then sleep. Against 0.1 ms without yields, 2 ms changed six programs by -8% to
+14% at 16 threads, which is noise. The longer time stays because waking 31 threads takes 120 to 250 µs.

## Starting

A trivial `run` on a temporary cluster took 360 ms with 32 nodes, and 292 ms with one of 32 threads. We suspected a timer. It was each
replica reading and hashing the 44 MB compiler. They now hash its first page, which holds the linker's hash of the rest: 140 ms, of which 65 are compiling.
On a running cluster a trivial job takes 18 to 25 ms with either layout, half of it in loading the client's libraries.

## The default

One node for each NUMA region. At `1c2b330`, on 32 quiet cores, the slowest programs that share data were already two to five times as fast
as on 32 nodes (`kdtree` 0.76 s against 2.87, `protocol` 0.76 against 2.36, `semiring` 0.28 against 1.41). Independent searches were up to
1.8 times slower, all of it in collections. By `503fb6a` that had gone: at `large`, as medians of three, one node of 32 threads took
1.27 s against 1.36 for `queens`, 1.88 against 2.12 for `sat`, 1.92 against 1.88 for `semigroups` and 1.63 against 1.86 for `clique-count`.

    bench/run.py queens sat semigroups clique-count --size large --nodes 32 --threads 32 --no-ghc

With 8 busy processes on its 16 cores, a node of 16 threads took 1.5 to 2.0 times as long over ten programs.

One kind of program loses. In `rosters`, sparks make long lists faster than `main` reads them, so a gigabyte is promoted where one
thread keeps 2 MB, and 16 threads take 1.3 times as long as one. We did not hold sparks back for that: until the data dies, it
looks like a program that builds a large structure in parallel.

We had no machine with two regions, so that split is tested only against a made-up `/sys`.

## Races

`lazuli` itself was built with ThreadSanitizer at `f302f26`, and ran about 35 workloads, three at a time, on two nodes of three threads. It
reported nothing in `node/`, `net/` or `sched/`. Its 14 reports concern objects and tasks that generated code had published, which it
cannot see, and the sampler's look at a thunk that is being updated. So CI runs it on unit tests only.
