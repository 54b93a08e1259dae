# Where the time goes at full size

**Status:** a record of findings.

## The question

The target is one job on 10,000 cores. The most that can be borrowed is 2,048. At that size, how far is each kind of job from the hardware's limit, and do its machines
compute, send, wait, or have a long tail? One machine cannot show tails from unequal machines, or an exchange among 250 real links.

## Method

250 virtual machines of 8 cores, with one node each, and one more for the replicas. The build was 56b48a26. A round trip took 2 ms, and a link carried about 150 MB/s. The fastest tenth of the machines ran a fixed loop
twice as fast as the slowest tenth. Each figure is from one run, by `bench/machines.py`, which reads each kernel's counts ten times a second.

A machine has finished a phase once its workers have had 99% of their time in it. Shares are of all cores, until 90% of the machines have finished. *Sending* is the nodes' own processes, interrupts and the tunnels. *Stolen* is time that the host gave to others.

## The table

Times are in seconds.

| Job and phase | Took | Limit | Half done | 90% | Last | Workers | Sending | Disk | Idle | Stolen | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **A skewed tree,** `semigroups 54 170` | 52.5 | 38 | 51.5 | 51.6 | 51.7 | 90% | 2% | 0% | 3% | 4% | There is no tail |
| **A lazy heap of 48 GB,** `bigheap 2000000000 20 1 10` | 15.8 | 2.8 | 15.0 | 15.1 | 15.6 | 26% | 4% | 0% | 66% | 3% | See its walks |
| A typical one of its 21 walks | 0.7 | 0.12 | 0.2 | 0.35 | 0.7 | | | | | | More work: the fullest node held 2.4 times the mean, and nothing moves once it is built |
| **A table,** `puzzle 32` | **Stopped at 75** | 2 | | | | 1% | 5% | 0% | 90% | 3% | |
| Levels 1 to 27 | 9.0 | 0.3 | | | | 1% | 3% | 0% | 95% | 1% | Waiting for others: each round has a fixed cost at its maker |
| Level 28 | 18.2 | 0.1 | 17.3 | 18.2 | 18.3 | 1% | 5% | 0% | 92% | 3% | Waiting for the root, to which the run had [retreated](race.md) |
| Level 29 | 30.7 | 0.2 | 30.7 | 30.8 | 30.8 | 0% | 5% | 0% | 92% | 3% | Waiting for the root to send 7 GB out again, through one link |
| Level 30 | 19.0 | 0.3 | 19.1 | 19.1 | 19.1 | 2% | 8% | 0% | 85% | 5% | The same |
| Level 31, of 10^9 states | 2.2 | 0.5 | 2.3 | 2.3 | 2.3 | 8% | 13% | 0% | 72% | 7% | Waiting for mail, at 50 MB/s a machine |

240 short jobs from 40 users, at 20 a second beside the tree, took 0.15 s in the median and 0.34 s at the slowest 1%. The worst took 0.65 s. Their work is 0.1 s on one core.

**How the limits were counted.** For the tree and the heap, it is the time that all threads spent evaluating, over 2,000. For the table it is the links: about 3 successors and one spare of 8 bytes for each state,
over 250 × 150 MB/s, plus five round trips a level. The tree's answer is the published one. The heap's was not checked, and the table gave none.

## What it says

| Job | Machines were | So |
| --- | --- | --- |
| The tree | Busy, within 1.4 times the limit. But 15% of the threads' time was collecting, with under 1 MB live: 900 collections a second on each node, each of which waits for the slowest of eight threads. The worst node was stopped for 32 s of 52 | Give each less to do: collect nurseries without stopping other threads |
| The heap | In the tail, for half of each walk | Move data from the nodes that finish last |
| The table | Waiting | Change how they coordinate. A run whose tables have owners no longer retreats. Rounds must not pass through the maker shard by shard |

The table was slower on 250 machines than it had been on 32, where it took 62 s with a loss of power. No test on one machine had shown this: there the root's link is ten times as fast.

## The second question

Tables now pack their states, and new owners load their own shards. Over real links, what is a table's efficiency from 8 machines to 32, what does a death cost, and how many bytes does a state take?
Those figures say how few machines can count the 15-puzzle's first 10^11 states. One machine has neither the links nor the memory.

Machines as above, at dd2976b4. Plain TCP between all pairs carried 390 MB/s a machine, and 190 on the slowest. Each figure is from one run, and every answer was that of OEIS A089484.

| `puzzle`, to depth | Machines | Took | Limit | Half done | 90% | Last | Workers | Sending | Idle | Stolen | MB/s a machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 32, `levelsUndirected` | 8 | 83.4 | 20 | | | | | | | | 93 |
| The same | 32 | 26.5 | 5.6 | 23.7 | 24.0 | 24.5 | 17% | 12% | 66% | 4% | 94 |
| The same, with one machine's power lost at 20 s | 32 | 26.4 | | 24.8 | 25.3 | 25.4 | 20% | 15% | 61% | 4% | 117 |
| 31, `levels`. It had taken 25 s | 32 | 21.2 | 3.3 | 20.0 | 20.3 | 21.2 | 15% | 12% | 68% | 5% | 76 |
| 35, `levelsUndirected` | 32 | Stopped at 145, in the last level | | | | | 17% | 18% | 60% | 5% | 120 |

The limit is the bytes that were sent, 17.7 a state, at 390 MB/s. The efficiency from 8 machines to 32 is 79%. Machines mostly wait. Level 33 took 21.5 s:

| Seconds | What the median machine did | Why it was not more |
| --- | --- | --- |
| 0 to 7 | Sent mail, at 210 falling to 70 MB/s, with 1.5 cores | Probably one backlog for all peers, which the slowest pair fills |
| 7 to 10 | Nothing | A few slow machines were still sending |
| 10 to 13 | Merged, with 6 cores | The link was idle |
| 12 to 16 | Sent spares, at 100 MB/s | They go to one partner, and one pair carries 15 to 150 MB/s |
| 16 to 21 | Nothing | The next level waited for the slowest pairs' spares |

I had guessed that the node's single loop, with its cipher and copies, was the limit. It used under two cores, kernel and tunnels included.

## The third question

Spares are now striped over many partners, and a slow pair holds up no other. Can the 15-puzzle's first 1.16 × 10^11 states be counted, with a machine lost on the way, and where does that time go?
The last level needs about 1.45 TB, so 96 machines of 32 GB are about the fewest that leave a margin.

Yes: **116,282,239,025 states in 598 s**, in one run, with the counts of OEIS A089484. One machine lost power at 75 s, and the job went back to no snapshot. The build was 586a78b2.

| Phase | Took | Limit | Half done | 90% | Last | Workers | Sending | Disk | Idle | Stolen | MB/s a machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The job | 598 | 75 | 543 | 563 | 590 | 13% | 14% | 0% | 65% | 8% | 91 |
| Level 35 | 23.2 | 4.8 | 23.3 | 23.3 | 23.3 | 12% | 10% | 0% | 71% | 7% | 58 |
| Level 36, with the loss | 51.1 | 7.5 | 51.1 | 51.1 | 51.2 | 14% | 16% | 0% | 61% | 8% | 110 |
| Level 37 | 86.4 | 12 | 80.1 | 81.3 | 84.5 | 14% | 14% | 0% | 63% | 9% | 92 |
| Level 38 | 181.0 | 17 | 142.1 | 149.2 | 180.8 | 15% | 16% | 0% | 60% | 8% | 118 |
| Level 39 | 213.6 | 26 | 167.9 | 181.7 | 207.6 | 15% | 14% | 0% | 62% | 9% | 90 |

The limit is the workers' processor time over 760 cores, shared among the levels by their states. The links alone would need 56 s, for 17.7 bytes a state at the 390 MB/s that was measured on 32 machines.
So the job is **eight times its limit, and machines mostly wait**. The last ones had no more work than the others (0.83 to 0.99 of the mean) and were no slower, so they too were waiting.

What stands in the way, as far as it was measured:

- **Mail is missed and sent again.** Six rounds were repeated, and 1,375 shards lacked mail, where the one death explains about 230. The job sent 32 bytes a state, against 17.7 without a repeat.
  Nodes counted 584 lost peers, where a death explains 95. I guessed that busy links were taken for dead ones. But the counter rose at each failed call to the one dead node, and [no later run](waiting-at-scale.md) has lost a live peer.
- **A machine sends 60 to 120 MB/s,** no more than before spares were striped. Plain TCP was not measured on these 96 machines, and may be slower there than on 32.
- The heaps peaked at 428 GB, so half as many machines would have held it.

At this rate 10^12 states, which is depth 45, would take about 4 TB of heap and 1.5 hours on the same cores.

## The fourth question

Do short jobs stay under 1 s at the slowest 1% on 300 nodes, beside a long search, while a tenth of the nodes fall silent? On one machine 300 busy nodes have a tenth of a core each, so that says nothing.
And why do a table's nodes lose peers when nothing has failed? That has been seen only over real links. 38 machines of 8 cores are the fewest for the first, and will do for the second.

| 1,200 short jobs on 304 nodes | Limit | Median | Slowest 1% | Worst |
| --- | --- | --- | --- | --- |
| At f2d3d6dc | 0.1 s | 0.12 | 1.10 | 1.84 |
| At 595cf2e0, which [passes over late roots](late-roots.md) | | 0.12 | 0.31 | 0.56 |

The two runs had different machines, and the second's may have been quieter, so this does not show what that rule gains alone.

The table lost no peer. Later runs of `puzzle 32 undirected`, each once, on machines of 8 cores:

| Build | Machines | Took | Limit | Half done | 90% | Last | Workers | Sending | Idle | Stolen | GB sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73369fc8, which guesses the next level | 32 | 31.7 | 5.6 | 30.4 | 30.7 | 31.4 | 22% | 12% | 56% | 10% | 104 |
| The same | 8 | 75.4 | 20 | | | | | | | | 83 |
| bc44c19f, on other machines | 32 | 27.5 | 5.6 | | | | | | | | 102 |
| The same | 8 | 65.0 | 20 | 57.5 | 57.5 | 57.5 | 34% | 15% | 43% | 7% | 76 |
| 595cf2e0, which does not guess, on others | 32 | 34.3 | 5.6 | 32.0 | 32.4 | 33.8 | 15% | 11% | 59% | 15% | 69 |
| The same, on others | 32 | 19.0 | 5.6 | | | | | | | | 69 |
| The same | 8 | 46.4 | 20 | | | | | | | | 62 |

One build took 19 s on one set of machines and 34 on another, so **only runs on the same set compare**. I tried to run an older build in turn with the last, but it did not start.
The best run is 3.4 times its limit on 32 machines and 2.3 on 8. The last machines had less work than the mean, so they were waiting: for those whose hosts took their cores, and for the slowest pair, which carried a fifth of the mean under plain TCP.

## The fifth question

What do silent losses of power cost a skewed tree and a table, while users run short jobs? On one machine a killed node's sockets close at once, and a restore crosses no real link.
Two clusters of eight machines with two cores each will do.

[Another entry](earlier-figures.md#power-loss) has the figures. Every one of 17 and 19 deaths sent its job back to a snapshot. That cost the tree 2.9 s a death, of which 1.6 s is the time until a silent machine is suspected: the others work on, and going back discards that.
It cost the table 6.5 s. The limit is the missing machine's share, about 0.4 s a death.

## The sixth question

Parts of a heap now move from nodes that finish last to nodes that wait. Does the brief's own job, 2 billion objects under uneven traffic, then keep 60% of the cores busy over real links? 32 machines hold it with room.

No. These are single runs of `Uneven.hs 30 18 1 30`, each stopped before its end. A line of output takes about 250 core-seconds, so the limit is 1 s.

| Build | Seconds a line | Useful | Moving data, with pauses | The worst node was stopped for | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| The first, without gifts | 5.0 | 20% | 7% | 11 s of 55 | One node used 7.7 cores, and the median 2 |
| The first, with gifts | 11 | 8% | 10% | 93 s of 220 | All waited, for up to 10 s |
| After three fixes, without | 3.3 | 29% | 7% | 17 s of 60 | Not looked at |
| After three fixes, with | 4.8 | 20% | 9% | 30 s of 135 | Not found |

On one machine gifts had gained a third. [They are now off](gifts.md) between nodes that have parts of their own.

## The last questions

1. What does a blind set gain on eight separate machines over one? On one machine the nodes share memory bandwidth, and their links cost no cores. That takes eight machines of four cores, and one for the replicas.
2. What do silent losses of power cost now, for the fifth question's two jobs, on the same sizes of cluster?
3. Do the changes to tables mend their efficiency from 8 machines to 32, and is the answer of the brief's own heap right? Both need 32 machines of 8 cores, for a few minutes.

### Answers

**1. They gain 1.26, and 1.08 on those that share.** [The manual](../docs/performance.md#new-searches) has the table. Each program ran alone on three or four of the eight machines. One of those was half as fast as the rest, and `domination` met it and one other slow spell, which flatters its gain.
In the first run, the job's copy on one node won seven of the ten races. The spread runs of `pursuit`, `pegs` and `mutex` spent two to 25 times as long waiting for data as working.
`pursuit` took 21, 49 and 47 s. We did not see why; a copy that lands on the slow machine would explain it, since nothing moves a copy.

**2. About as much as before.** At 2f4036e5 the tree took 182 s clean, 214 s with 13 deaths and 194 s with three at once. The table took 186, 326 (20 deaths) and 186 s. Every death sent its job back.
The short jobs ran for the first 120 s of each run. One of the tree's machines was listed as unreachable for over two minutes after its second loss of power, and we did not find out whether the fault was ours.

**3. No, and yes.** On one set of machines, `puzzle 32 undirected` took 27.6, 23.4 and 27.5 s on 32, and 70.9 and 96.9 s on eight. That is an efficiency of 76% by the medians, and 64% against the better run on eight.
Threads waited nine tenths of the time. The job's copy still held a machine for 3 to 20 s: real links are slow enough that the rounds do not plainly gain at first.
`Uneven.hs 30 18 1 10` ran to its end in 97 s, with 60 GB live and 21% of the cores at useful work, and `bigheap_check` confirmed its output. `semigroups 50 170` kept 84% of 256 threads at work for 58 s.
