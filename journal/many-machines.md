# Many machines

**Status:** in use. The manual has the present details.

[The manual](../docs/performance.md) has the figures.

## A job's start and end grew with the cluster

No process may work in proportion to the cluster's size on a job's data path. Reading the code with that in mind found:

| Where | At 1,000 nodes | Now |
| --- | --- | --- |
| The first pulse, and one after each change, carried the roster | 15 KB to each child | The digest of the members, and the changes since. A node with another list asks for it. A node gets under 1,000 bytes in all in `job_tree_test` |
| Lifelines and neighbours scanned the roster | Three passes on every node | Computed from places |
| Every timeline went to the root | 1,000 tracks of 16 intervals, too coarse to show the first second | Merged on the way, to 64 tracks of 128 intervals |
| A hot thunk's home redirected every reader | 404 peers for 437 readers, on 500 nodes | [Along open links](../docs/memory.md): 34 peers |
| Every node got all kept work | | [To one partner](kept-work.md), until something is lost |

The first three are ad287b4. We did not time them apart, and expect little: a pass over the roster takes microseconds,
where one handshake takes over a millisecond. For the roster we also considered sending each child only its subtree. The
root would still send the whole list, and a thief needs neighbours outside its subtree.

The tree was a heap: place p had the children 6p+1 to 6p+6. Since places follow addresses, nearly every edge then crossed
the network, and the first sixth of the machines sent all the code. Now a subtree is a range of places, so a leaf is beside
its parent. A tree that is the same for every root would keep its connections open, but would start every small job on the
same six nodes. We did not build it.

## What the machines showed

We went from 16 machines to 64 and 300, with one build, and later ran 300 again. We had expected false suspicions at 300, where the network may
delay a first packet for seconds. The long jobs without faults had none, and code and counters needed no change.
Three other things set the limits.

**A tail that is not explained.** `semigroups 54 270` had 12.8 million sparks, of 4 ms on average. It did nearly all its work
in 55 s, and six nodes were still working when its limit of 110 s came. We blamed the program, which judges a subtree by its
width times its levels, so a narrow and deep one can be huge. With a threshold of 170 it took 62 s, which seemed to agree.

Then `queens 19 5` passed a limit of 150 s, and on a second cluster one of 185 s. That time we watched it:

| Seconds | Nodes at work | Core-seconds | Sparks made |
| --- | --- | --- | --- |
| 124 | 1,000 | 111,509 | 414,872 |
| 140 | 1,000 | 125,498 | 473,593 |
| 156 | 10 | 135,167 | 516,549 |
| 171 | 4 | 135,239 | 516,549 |

No peer was lost. Its smallest sparks are even, at about 0.3 s, so the program is not to blame, and perhaps was not before.
`queens 18 5` on 224 nodes, with sparks a sixth as long, had no such tail. We have two guesses, and tested neither. A node
that takes earlier work leaves a started task, which cannot move, and these may pile up: `semigroups` had 229,000 such
steals. Or sparks may be dropped and then evaluated one by one on demand: it also had 16,000 cancelled loans. The next step
is a search with sparks of a second, watching the tasks and waiting sparks of the last nodes.

**The slowest node.** A walk of `bigheap` sends each spark to its data and ends when the last node does. The fullest node
holds 1.5 to 1.8 times the mean, and the slowest core has a third of the speed of the fastest. So 42% of 224 cores were busy,
and 21% of 1,000. It also explains why losing a tenth of the nodes added no time. The simulator, with equal cores and a tree
of 80 million nodes, gave 24%, and there the same loss took a job from 1.3 to 3.7 s, since the rebuilt parts made one node
five times as full as the mean. Moving a slow node's subtrees to idle ones between walks is the next thing to try.

**The link.** `dag` at `medium` took 5.4 s on 32 nodes with 7% of the cores busy, because 31 readers each need 34 MB. The
long list's readers need 91 MB each, and those jobs took 3.5 to 5.3 s against 2.0 s for `peek`. The bounds on bytes and waits
held as on one machine.

After a power loss, the first job to reach a machine that has come back counts a few lost peers. We take these to be
connections whose other end vanished without a word, and which break at their next use. They caused no repairs.

## With threads, at 1866b26

`queens 19 5`, which had twice been stopped at its limit, finished in 155 s with 92% of 1,000 threads busy. Bounding started work
removed the tail, so the first of the two guesses above was right. Whether `semigroups 54 270`'s tail was the same one was not tested.

The first run of the new sharing rules on 8 machines of 4 threads gave 1.02 times one machine's speed over 38 programs, where the emulated
link of 0.3 ms had promised far more. The real link measured 2 ms and 120 MB/s. Tuning then moved to an emulation of that, and the
root got a ledger.

Waiting for data dominated every search that shares a table: `syndrome` got 18 MB a node at 2 MB/s, since each wait bought too little.

After that tuning, eight searches that nobody had seen ran at 0.68 times one machine's speed on eight: `rules` 1.09, `boggle` 1.91,
`extensions` under 0.13, `steiner` 0.60, `hanoi` 0.84, `wilf` 1.08, `orchard` 0.67, `parsimony` 0.45. One machine of four threads needs
only 1 to 4 s for each. The ledger does not give the bound that it was built for, because a started spark cannot be taken back
without a second evaluation. The next design to try is a borrower that abandons a spark in which it has mostly waited.

## What the rules for sharing gained together

Eight machines of 4 threads against one of them, as geometric means of single runs. Machines differ by up to two times, and each column had other ones.

| Set | 51951df | 01a2641, with whole inputs, recipes, sheets and calling in | 07e04e8 |
| --- | --- | --- | --- |
| `fresh`, large | 1.27 | 2.0 | 1.56, with one stopped `kalah` |
| `third`, large | 0.75, its first figures | 1.03, without `bgenus` | 1.18 |
| `later`, medium | 0.66 | | 1.12 |
| 36 programs of `later` and `sharing`, medium | 0.94 | | 1.11 |
| `fourth`, large | | | 1.19 and 1.09, its first figures |

Most of the gain is from the worst cases: `extensions` went from 0.12 to 0.78, and `bufferedtext` from 0.13 to 0.62. Some lost, and were not looked into:
`parsimony` from 1.28 to 0.35, `share-tree` from 2.7 to 1.0, `skewed` from 1.58 to 0.83, and `share-closures` and `share-ring`, which used to lend nothing, from 1.0 to about 0.6.

On 300 machines `decipher` went from 18.5 s to 3.3 s, and on 64 `multiplier` from 20.5 s to 1.3 s. `bigheap` went from 37% busy to 64% but took as
long, 9.0 s against 8.8 s, so that is more processor time and no gain.

**Wrong guess.** We tuned mostly with `predict`, and expected its speedups on real machines. `digrams` and `heat` have 2.1 and 2.9 there, and 0.7 to 0.8 here. The cause is not known.

## Questions for separate machines, with regions and workers

1. Does the emulated link predict what eight machines gain? On one machine all nodes share a memory system, and the link costs no processor time.
   The smallest cluster that answers it: eight machines of 4 cores, and one for the replicas.
2. Does a job go on from its snapshot after a real loss of power, which drops unsynced writes and closes no connection? The same eight will do.
3. Do tables keep their speed when no machine could hold a level? The 15-puzzle on a few machines, and then on four times as many.
4. Do the figures for 1,000 threads still hold, now that each run has a process on each node and takes snapshots? First on 64 machines, and on more only if those pass.

### Answers

**1. It does.** At 1a139c26, on machines whose link took 1.2 ms and carried 380 MB/s, six searches gained 3.15, against 3.17 on the emulated link.
The eight before them gained 2.65, and the sixteen of `bench/searches` 1.23. So tuning stays on one machine.

**2. Yes.** All nine machines, the replicas' too, lost power at 70% of `queens 17 5`, which then took 61.9 s against 59.3. But a search on tables with 10 GB live had no
snapshot, for want of a shared folder. One worker's loss then cost 43 s of repairs and a restart: 71 s against 19. That led to partners' disks, and to repairs that do not pass through the root.

**3. The link decides.** At 868b1103 other machines carried only 80 to 160 MB/s. We first took depth 29's 22 s on 64 cores, against 18.6 s on 32 before, for a regression. But it sends 15.8 GB, which is 90 MB/s a node.

| Depth | Machines of 8 cores | Time | Live |
| --- | --- | --- | --- |
| 31 | 8 | 60.6 s | 21 GB |
| 31 | 32 | 25.0 s | 23 GB |
| 32, with one machine's power lost at 20 s | 32 | 61.6 s | 66 GB |
| 34 | 32 | 134 s | 126 GB |

A first touch of a page there runs at 0.3 GB/s, and collecting took two fifths of the processor time.

**4. On 256 threads they do.** `queens 17 5` kept 87% busy over 9.6 s. A hot thunk took 0.5 s, and no holder sent a block over six times. `queens 18 5` lost three
machines of 31, its root among them, at 43 s, and ended at 73.9 s, with 16,630 core-seconds.

## A question for spilling

Does a heap that `main` alone builds spread over machines when it is larger than any machine's memory and disk allowance? One machine has no room to try 68 GB beside other work.
Eight machines of 4 cores.

It does. At 06b621e3, `Overflow.hs kept 25 2` was right after 743 s, of which 280 built the heap. The root held 6.8 to 7.8 GB when we looked. No spark was stolen, so the other machines
served only as memory. No loss of power was tried.

## On 1,000 threads, at 3477d921

On 250 machines, `semigroups 54 170` kept 92.5% of the threads busy for 80 s. A hot thunk reached 209 nodes, and a new module 247 in 0.12 s, with at most six copies from any holder.
`queens 19 5` lost 25 machines at about 80 s, its root among them, and ended at 147.9 s after two rollbacks. We made no clean run of it. With every thread always busy it would need 125 s,
so the loss added under a fifth. Still to show: a job of ten minutes, 500 readers, and 40 users' short jobs meanwhile.

## The last questions

1. What does a job of ten minutes lose when a tenth of its machines lose power, its root among them, and what do 40 other users see meanwhile? Killed processes on one machine
   close their connections, and so are noticed at once. Thirty machines of 4 cores take ten minutes over `semigroups 54 170`, whose answer is published. One more has the replicas and the clients.
2. Does a hot thunk reach 500 readers, and are 1,000 threads still kept busy, after the changes to placement? That takes 250 machines for a few minutes.
3. What does the newest blind set gain on eight machines?

### Answers

**1. It added 9%,** at 9b6d3202, in one run of each. The job took 618 s with no fault, and kept 95% of the threads busy. With three machines lost for good at 236 s, the root among them, it took 671 s.
The missing cores explain 42 s of those 53. Forty users meanwhile ran 5,700 jobs of 0.1 core-seconds, five a second, and all were right. Their median was 0.13 s, the 99th percentile 0.27 s and the worst 0.68 s.
In the minute of the loss, the 99th percentile was 0.39 s. A machine that has lost power there answers again at once, so the root's loss was noticed within a second.

**2. Yes,** at e9e9e76a. `semigroups 54 170` took 77.7 s and kept 92.0% of 1,000 threads busy. A new module reached 224 nodes in 0.14 s, by when its job was over, with at most six copies from any holder.
With three more nodes on each machine, `hotthunk let` with 4,000 sparks ran on 712 nodes in 0.84 s. It was evaluated once, and the busiest node sent seven copies.

**3. At most 2.2 times: 1.0 on the six that share data, and 7.0 on the others.** That is at e9e9e76a, with a round trip of 2 ms, in single runs. Each program ran alone on two of the
eight machines, and its gain is over their geometric mean. Every run that finished was right.

| Search | One machine, in seconds | Eight | Gain |
| --- | --- | --- | --- |
| `meanders` | 30.8, 31.5 | 39.9 | 0.78 |
| `restack` | 38.9, 31.2 | 50.7 | 0.69 |
| `kemeny` | 40.2, 31.5 | 21.7 | 1.64 |
| `qubit` | 29.0, 40.9 | 17.1 | 2.01 |
| `pointsto` | 33.1, 35.6 | Stopped at 80 | Under 0.43 |
| `homometric` | 49.7, 46.1 | 31.4 | 1.52 |
| `spinglass` | 49.8, 50.0 | 7.13 | 7.00 |
| `bisection` | 33.4, 44.5 | 5.54 | 6.96 |
| `apollonian` | 33.0, 49.5 | 5.13 | 7.88 |
| `postwords` | 36.4, 36.9 | 5.82 | 6.30 |
