# A level against MPI: where the seconds go

**Status:** in use. The manual has the present details.

## The problem

`visited 5 4` on eight nodes of one thread took 2.45 s on eight idle cores, and the same search in C++ with MPI took 0.92 s. The target is 1.2 times.

An earlier figure was 1.74 times. Neither program has changed since. That figure was 2.2 s over 1.26 s, and MPI takes 0.87 to 1.33 s by the host's state: it waits for memory at every look-up,
and we do not. So most of the change is the baseline's. The rest is ours: states have since been [packed](tables-near-the-hardware.md), and a [race](race.md) ran beside every such job.
**Only a ratio from one sitting means anything.**

## The account

At 0b13b7c3 on the idle machine. Samples of all processes are scaled from the 3.04 s that the job took under `perf` to its 2.45 s, and divided among the eight cores.
The search has 149 million successors, of which 81 million differ within their level, and 37 million are new.

| Part | Seconds | MPI's part |
| --- | --- | --- |
| The program's function, with hashing. Nothing is boxed | 0.37 | About 0.2 |
| Dealing, sorting, subtracting, merging and packing, with the rest of the runtime | 0.58 | Its hash table, and most of the rest |
| Copies in workers | 0.11 | |
| Workers in the kernel: over half is polling while idle, and the rest is signals and new pages | 0.36 | |
| Nodes in the kernel: TCP, and above all waking | 0.33 | About 0.15, with its waits |
| Nodes: copies, ciphers and their own code | 0.28 | None |
| Other libraries | 0.05 | |
| Cores asleep | 0.37 | It polls |

So our computing alone takes what MPI takes in all. The function is 1.7 s of one core in C++, 2.1 s there if the states come in the order of a hash, and 3.6 s here, on a crowded machine.
The difference is probably the branches that check shifts and bounds.

With 24 more cores for the nodes' own threads the job took the same time, and so it did without the emulated link. So **the waits are a chain, and no shortage of cores**. A level of a few thousand states took 10 ms,
and there are 83 levels. A level passes four hops, of five wake-ups each: the assignment, the spare, its receipt, and the results.

## What each change gave

The machine was crowded, so these are counts, samples, or seconds by `predict` on eight nodes at 0.3 ms.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| No copy while a table's rounds gain (c5d3cc64, e308f667) | Runs with a copy, on the idle machine, with the first of these alone | All | 9 of 20 |
| | Their seconds | 2.42 to 2.48 | 2.38 to 3.90, on a busier host |
| Hashes are packed and unpacked four at a time (48e72c10) | Samples in packing and unpacking, for each 100 in the function | 24 | 14 |
| | Samples in all kernels, likewise: `visited`; `puzzle 25` | 124; 260 | 114; 221 |
| A shard's result waits while its node has other shards to run (cba79cb3) | The maker's messages a second, for `visited 5 2` | 4,240 | 2,740 |
| | Seconds of communicating; of the job | 1.37; 1.80 | 1.06; 1.71 |
| | With the first change too: the worst node's seconds in pauses, for `puzzle 27` on four nodes of eight threads | 0.26 | 0.15 |
| A chain of recipes is traced newest first (96fc7231) | The maker's last major collection | 84 ms | 12 ms |
| | Bytes a state in the heaps at the end | 9.5 to 10.3 | 8.4 to 9.9 |
| A small table's light outboxes have no box (b55eb576) | Round trips of `visited 4 8`; ms until its first round | 824; 440 | 273; 120 |
| A tiny closure is sent again with each loan (92e377b2) | Its round trips | 273 | 78 |
| All of these | Its seconds | 0.59 | 0.17 to 0.35 |

**Results.** Each shard's end woke four threads on the way to the maker, which has as many shards as any node. The rule that spaced the pauses of sources now holds for targets too, and for one thread.
It asks only whether every thread has another task to run. A request to place shards or to share sources does not wait.

**Recipes.** Each pass over the maker's recipes found one more level, so a collection took the square of the levels. Collections may take 4% of the time, so they grew rare, and owners kept runs that had long been replaced.

**Round trips.** A level of under 16,384 states is made by ordinary sparks. When those were stolen, the maker opened their boxes one after another.
Later, half of the owners had dropped their copy of the program's function, and fetched it at every level before their sources could start.

## What failed

| Guess | Found |
| --- | --- |
| The sort waits for the cache, and a split into parts of 8 kB would halve it | It takes 5.5 ns a hash within the first cache, and 6.3 beyond the second. Splitting first took 6.3 to 7.4, and an ordered hash table 6.6 to 7.4. Batching its loads changed nothing |
| With cheaper unpacking, denser runs should be merged with and not looked up | Limits of 1, 2 and 4 times the successors cost the same, within 1% |
| Sparks can ask for all of a small level's boxes at once | They were sent to their data one at a time, which was slower than before |
| A short round's mail leaves only at its end, so sending it earlier would hide it (3748fe71, removed in 17e37f5b) | No gain by `predict`, nor in twelve pairs of runs on the crowded machine. It was not timed on an idle one |
| A moment of gain can end the copy | Over slow links a job that loses has such moments, whenever it merges. The run must also have worked for longer than its age |

## What stands in the way

- **1.2 times MPI** allows 1.1 s. The function and the kernels take 0.9, and the nodes 0.6. MPI has no cipher, no second process and no spare, and keeps a mutable table, which could be neither saved nor repaired.
  Without any wait, the same eight cores would need about 1.8 s, which is 1.9 times.
- **Fewer hops.** A source could start before its target's spare has arrived, if it were lent together with that target. Letters could pass from worker to worker, but a worker is not trusted with the cluster's key.
- **14 bytes a state.** The runs that are needed take 6.3 bytes and their spares 5.2. The maker's recipes keep its own old levels, which is 1.2. The rest is replaced runs, which wait for the maker's next collection.
- **Separate machines** go at the pace of the slowest link, and none of this sends fewer bytes.
- **A slow node, and two sites,** were timed only on the crowded machine. A fourth node with a third of a core gave 0.99 to 1.62 times the time of three, and 0.90 to 1.37 before these changes.
  On two sites the copy wins, before and after, when the run has made about half of its rounds. I did not find out why the run is then slower than one node.

## On an idle machine

At 0258d2eb, twelve runs took 2.20 to 2.68 s, with a median of 2.44, and none started a copy. MPI took 0.88 to 1.49 s in turn with them, with a median of 1.07. So the changes above did not move this search's time, which had been 2.45 s.
