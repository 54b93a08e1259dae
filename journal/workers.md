# Workers

**Status:** in use. The manual has the present details.

**Problem.** All users' machine code ran in the node's process, beside the cluster key, and twelve programs had got past the type checker that kept them apart. A crash
in one job ended all. Each run should have a confined process on each node, for at most 5 ms on a trivial job and a tenth of a fetch's round trip.

## Where to cut

| Option | Why, or why not |
| --- | --- |
| A process for each user | It keeps the sharing of threads, the blame for crashes and the unloading of code, and a job can still end its siblings |
| A process for each run, with its own sockets and a key for the run | No relay, but connections grow with jobs times nodes, and the process needs `socket` or a broker for it |
| **A process for each run, behind its node** | `Evaluation` already reached the node through a few calls, and every message named its run |

The seam came first (54ba8f67), still in one process: what had been calls became orders and notices. Three were hard to make asynchronous. Counters were read in the
middle of a pulse, so a report now waits for the worker's count. Output was held back by a call, and now has a window of 1 MiB. A job's room was asked for at each pause,
and is now sent when it changes by a 256th. The node told hints from other messages by parsing them, so hints got a channel of their own.

The seam first carried descriptors, for snapshots. Those turned out to need none, since the node encrypts and writes the pieces, so that was removed.

## The round trip

The first version had the two rings, a futex or a signal towards the worker, and an eventfd towards the node. I expected 10 µs a hop. These are from two nodes on eight cores of a
busy virtual machine. The hops are medians, from stamps in the letters. A trip is `waiting_for_data_seconds` over `fetch_round_trips`, with a root that computes all the while.

| Step | A hop, µs | A trip on loopback | At 0.3 ms |
| --- | --- | --- | --- |
| Jobs inside the node | | 76 to 190 | 810 to 1,010 |
| The node sleeps, and the kernel places it | 20 to 55 | 430 to 530 | 1,110 to 1,210 |
| The node polls for 200 µs after a message | 16 to 68 | 150 to 510 | 1,150 to 1,440 |
| The node keeps to the core of the worker's loop | 8 to 58, and 2 ms at the 99th percentile | 310 | 1,080 |
| The worker yields to it after ringing | 8 to 55, and 0.16 ms | 300 | 970 |
| The worker polls for 1 ms, not 200 µs | 7 to 19 | 290 | 890 |

Waking a thread on another core is an interrupt between virtual processors, and costs 25 to 50 µs. On the same core it is a switch. But a node that has just run there is not
eligible to run again, so it waited for the 4 ms tick one time in a hundred, until the worker yielded. A worker that sleeps is woken on another core, since its node occupies
this one, and the node then chases it: hence the longer polling. Polling in the node gained nothing where cores are busy, and would cost a core where they are not.

A reply is often three messages, and each woke the receiver. So the node writes once for each peer at the end of its step. I could not measure that gain by itself in the noise.

In the end a trip at 0.3 ms takes 918 µs against 865, and on loopback 364 against 199 (medians of three, in turn). So the target is met on a real link, and missed between nodes of one machine: a trip
has four more switches, and its reader no longer polls the socket itself. I found no way round that while only the node may hold a socket.

One run of each on an idle machine, with eight nodes of four threads at `medium`, shows nothing beyond the noise, nor that keeping to the worker's core helps whole programs. Its switch, `escort`, stays until that is known.

| Seconds | `queens` | `kdtree` | `roads` | `kalah` | `topspin` | Mean |
| --- | --- | --- | --- | --- | --- | --- |
| Inside the node (3648f53b) | 0.33 | 1.38 | 1.66 | 1.34 | 2.14 | 1.17 |
| Workers (71c29af4) | 0.30 | 1.21 | 1.78 | 0.97 | 2.26 | 1.07 |
| The same, with the node placed by the kernel | 0.34 | 1.09 | 1.17 | 2.10 | 2.00 | 1.13 |

A thousand nodes start in 1.2 s and take 2.3 MB each, with their zygotes, where they took 1.8. All had the code of `queens` within 0.19 s. The benchmark of bulk data is bound by the receiver's page faults, at 240 to 430 MB/s,
so it does not show that the rings carry a GB/s.

## Sharing cores

Leaving 40 jobs of 32 threads to the kernel fails, because a collection needs all of a job's threads at once. Letting evaluators take seats in memory that all workers share lets one
worker spoil all. So the node runs `FairShare` and writes each worker a number. To keep the node out of a lone job's way, a worker may use spare cores without asking, and rings only when
its demand leaves a range that the node gave it. It is charged by its processor clock, which it cannot forge, and which made the timing of slices needless.

A sequential job would ask for every core, since each woken evaluator sees the same unclaimed task. So nobody more is woken while one waits for a core, and a new job's demand
grows by one for each answer of the node.

Memory went by user: each could always have an equal part, so a newcomer squeezed an older job that fitted until that started again. It now goes by age alone. Giving both their due would
pass `--node-memory` by half. The price is that a large job waits behind an older one, whoever's that is.

## Confinement

- **No signals at all.** A filter cannot tell a child's id from a stranger's. The child for a long operation polls its pipe and ends by itself. So `abort` shows as signal 11.
- **Refused calls fail, and do not kill.** The C library tries to open files in `malloc` and elsewhere, and does without.
- **The zygote keeps a dead worker as a zombie** until the node lets go, so the node can signal and measure it by id, with no pidfd.
- **The rings shrink under `ulimit -f`**, which counts for a memfd. An existing test found that. System V memory has a limit of 4,096 segments on a machine, and one anonymous
  mapping for all workers could be widened again with `mremap`.
- **The compiler needs its cache**, and a filter cannot see paths. Landlock could, but is often absent, so a helper that is forked first keeps the folder.
- **A start costs 3.5 ms of processor time** on a busy machine: a quarter each for `fork` and page faults, and a tenth for the filter. Threads start when first needed. A spare worker that is forked
  ahead would hide half of that, for another process on each of 1,000 nodes. It was not needed.

## What to do next

1. Let a node join a run again after its worker has died. A job of days now loses that machine until its next run. A worker needs an incarnation of its own for that, apart from its node's.
2. Bound what a worker's children hold, and how many there are. The node measures only the worker itself, so a snapshot's writer is not counted either. Seccomp's user notification
   could put each `fork` to the node.
3. Stop a worker that overdraws its cores, and take `cpu_seconds` from the kernel. The node has that figure already.
4. Keep the compiler's cache apart for each user, or have the helper store only what a second compiler agrees with.

## Figures from earlier builds

`bench/workers.py`, on eight cores of a busy 32-core AMD EPYC virtual machine, with small packets for the round trips and without regions. These are medians of three, taken in turn with a build
that ran jobs inside the node.

| Measure | With workers | Inside the node | Target |
| --- | --- | --- | --- |
| A trivial `lazuli run` | 33 ms | 29 ms | 5 ms more |
| A fetch from a busy node, on a link of 0.3 ms | 918 µs | 865 µs | A tenth more |
| The same on loopback | 364 µs | 199 µs | A tenth more: **missed** |
| 320 MB read by one task, which page faults limit | 274 MB/s | 240 MB/s | |
