# Scaling: what stopped it

**Status:** a record of findings, from the commits that it names or from its time.

[The manual](../docs/performance.md) has the present figures. The sections up to "The speed of a node alone" are from many
processes on one shared 32-core machine, mostly single runs. [Many machines](many-machines.md) has what came after.

We expected trouble in the job's tree, code distribution or membership. The first run of 1,000 nodes found none there:
up in 2 s, 6 copies of a block at most, no suspicion. The trouble was in where sparks run, and in kept work.

## A spread tree fell apart when it was walked again

`bigheap 20000000 12 1` took 1.8 s with one round on 16 nodes, and did not end in 15 s with six. One round, which is all
that the recorded sizes below `huge` have, had hidden it. Sparks were already sent to their data, yet 200 MB of graph moved
in a round. There were four causes, each hidden by the one before.

| Step | Commit | Sent, one round on 256 nodes | Four rounds |
| --- | --- | --- | --- |
| At first | Before these | 194 MB | Not run; six did not end in 15 s |
| Lend a spark once it has waited as long as its own input takes to move | Not landed | 28 MB | Not run; six did not end in 10 s |
| Lend it once the node has worked as long as its whole heap takes to move | 2d2f475 | 13 MB | 528 MB, 6.2 s |
| End a slice at each spark, while sparks are going to their data | 176356f | 0.6 MB | 337 MB, 3.5 s |
| Fetch no such input in order to name it | c3a062a | | 1.5 MB, 1.9 s, no fetch (measured with naming off) |

1. **Idle thieves stole sparks whose input was a large evaluated subtree.** Copying it costs several times as much as
   walking it. Our first rule was the rent-or-buy one: lend when the wait equals the cost of moving. It failed because a
   spark waits for the node's whole backlog, not for its own work, so any spark with under a tenth of the node's data
   qualified, and its lender paid more to pack it than to run it. Raising the price a hundredfold cut the traffic from 253
   to 38 MB on 32 nodes, which showed it. The rule that stayed needs no weighing beyond "more than 256 objects". It
   applies only to code whose sparks have been sent to their data. Otherwise a search with a large shared input would wait
   too.
2. **A creator entered its own spark before the scheduler saw it,** and so fetched the subtree. Sparks are only logged
   during a slice. Generated code now stores a zero through a pointer at each spark, and the pointer is aimed at the heap
   limit for the 256 sparks after a placement. That is one load and one store, with no branch. A first test with larger
   leaves seemed to clear this cause, because the next one dominated.
3. **Kept work fetched the tree to hash it.** From the second round on it still moved. We suspected the lazy mask that
   each round passes on, and then the cache's two-second ageing. The clue was that it began at one second, when sparks
   start to be named.
4. **After a loss,** a thief took the spark whose input was gone, and its lender rebuilt and sent whole subtrees. With 10
   of 100 nodes killed, the fullest node held 57 to 251 MB against a mean of 16, and 95 to 158 MB moved. Such a spark now
   stays (bc4af57): 35 MB and 2.4 MB.

The price is that a spread structure is never rebalanced, so a walk takes as long as the fullest node does. A search of
documentation afterwards found the same idea as a hint from the programmer (StarPU's `STARPU_LOCALITY`). Here there is
nobody to give one.

## Kept work was quadratic

Every node gets every kept result. On 1,000 nodes, `semigroups` at `large` kept 77,000 in 7 s, so 77 million insertions,
and the hash table led the profile. It would also have filled its 16 MiB within seconds. We considered sending results
only up the tree and flooding after a loss, but then they arrive after the repairs that need them have begun. Instead all
of the keeper's times stretch by the square root of the nodes over 64. The job went from 7.8 to 4.7 s. This is a
compromise: the traffic still grows with the cluster, and a job of hours will fill the store and keep no more.

## Thirty nodes a core

| Change | `semigroups` | `queens` |
| --- | --- | --- |
| Tick every 50 ms, not 2, for a process that has missed a tick (1735c51) | 4.7 to 4.0-4.7 s: within the noise | 2.1 to 2.0 s |
| Steal as ever (a busier hour, so compare only these three rows) | 5.9-7.7 s | 2.6 s |
| After waiting for a core, rest 4 times as long | 5.6-6.9 s | 2.5-2.6 s |
| 30 times | 4.1-4.2 s | 2.2-2.3 s |

In a later pair of runs, 100 against 30 made `sat` faster (4.8 against 6.9 s) and `queens` slower (2.4 against 2.0 s). We
took 60 (e33b46c). It applies only where the roster has over three nodes a core, so that a page fault cannot idle a node
that has a core of its own. It makes heaps uneven on such a machine: the fullest of 1,000 went from 2.6 to 10 times the
mean. The target of 1.5 times the time on 32 nodes was still missed.

The next attempt used 500 nodes on 16 cores, where `queens`, `semigroups` and `sat` at `large` took about 1.3, 2.1 and 2.6 times
as long as on 16 nodes. In a profile of `sat`, 62 of 151 core-seconds were the program's own code.

**First design: make a node cheaper.**

| Cost | Evidence | Change |
| --- | --- | --- |
| Polling for a reply gave up the core, for a whole round of the others | About 5 core-seconds in `sched_yield` and `poll` | A process that comes back late from polling stops for 20 times as long (e2ec94c) |
| Collections were paced by the wall clock, on which a node gets 3 ms in 90 | 18,000 major collections against 1,100 | Changed in the collector: 1,300 |
| A ping went with nearly every message on a quiet link | 0 to 10% of a search, within the noise | Every 2 s, after the first eight (2ce8d26) |
| Handshakes, at about 1.5 ms a pair | The busiest node had 30 to 70 peers | A thief's first neighbours are its lifelines: 22 to 35 (2ce8d26) |
| Kept work went to every node | With it off, `sat` took 5.3 s against 6.2 | [Redesigned](kept-work.md) |

What is left is diffuse. A message costs about 105 µs here with cold caches, and a node that only takes part in a job sends
24 a second. No other item is over 6% of the profile.

**Second design: use fewer of the nodes.** Beyond a node a core, more thieves add nothing, so let them in by turns of as
many as there are cores. BWS (Ding and others, EuroSys 2012; we read the abstract) also limits the thieves that are awake.
The clusters ran alternately, twice each:

| A turn every | `queens` | `semigroups` | `sat` | Nodes used | A new module reaches all in |
| --- | --- | --- | --- | --- | --- |
| (16 nodes) | 2.0-2.2 s | 2.4-2.6 s | 2.8 s | 16 | |
| No turns | 2.8-2.9 s | 4.3 s | 5.6-6.0 s | 500 | 0.9-1.0 s |
| 30 ms | 2.8-3.1 s | 4.1-4.4 s | 5.5 s | 500 | 0.7-0.8 s |
| 200 ms | 2.6-2.9 s | 3.6-3.7 s | 3.9-4.0 s | 187-320 | |

With 200 ms all three are within 1.5, but only because a job of three seconds ends before half the nodes have begun. A job
of thirty would gain nothing, so that figure would be fitted to the benchmark. We kept 30 ms (21eb81b), which only lets the
code go ahead of the thieves, and **the target stays missed** for `semigroups` and `sat`. `kTurn` in `sched/remote/crowding.h`
gives the other rows. We did not build the rule that would be right, to steal only while a core is free: `/proc/loadavg`
counts the whole host, whatever the affinity or container.

## The speed of a node alone

A minute on 1,000 cores is most of a day on one. We tried to estimate that by entering one in 20,000 of the smallest sparks
(`bench/alone.py` in d4ad981). For `queens` three samples agreed within 13% of their mean. For `semigroups` they gave
-5,851, 34,859 and 418,219 s, since a few sparks hold most of the work.

The remedy is to divide by the solutions that a sample finds, and not by its share of the sparks, and to pool the samples
of all cores (b3dc0f3). Eight cores with half of `queens 15` gave 34 core-seconds where 16 nodes had used 36. For
`semigroups 39` they gave 54 against 40 to 45, on cores whose speeds differed twofold, so its efficiencies are the less
certain.

## The list that lacked 76 nodes

One cluster of 1,000 once listed only 924 nodes just after it came up. Polling at once after `cluster up` reproduced it in
three starts of three: 978, 988 and 996, and 1,000 a moment later. A node is ready when its own replica lists it. Each
replica gathers changes for 0.2 s at that size, so another lists it up to 0.4 s later, or more under load. Nothing is
lost, and a job that has begun takes the late nodes in. The benchmark now waits a second.
