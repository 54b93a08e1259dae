# Going back to a snapshot when a node is lost

**Status:** in use, since fb5c7e13. The changes under "The table of targets" are in 84a62bad and a27dfdc4.

## The problem

Lazuli survived one failure well, and steady failures badly. With one of four nodes killed every 3 s, and a stable root, a tree search of 22 s
was unfinished after 53 s and after 71 s. It had burnt 272 processor seconds where it needs 95, and committed 102 snapshots that it never used.
There were three causes:

- A repair runs a lost spark from its recipe, and with it all that other nodes had finished below it.
- A node that got SIGTERM asked for a snapshot, but the job then repaired its work as if it had died.
- The interval between snapshots came from their cost alone, and began again in each run. A large heap whose root died every 10 s saved nothing.

## The options

| Option | Result |
| --- | --- |
| Always repair, as before | The first column of each pair below |
| Go back if that costs under a third of the lost node's stake | Chosen |
| The same, without a price for memo tables | A memo job took 1.58 times as long with deaths, and 1.54 with notices |
| Always go back | Not measured. A job of short, independent sparks would lose the time since its snapshot for nothing |
| Repair, and go back once the repair has cost as much as that would | Not built. Nothing tells repeated work from new work, once a recipe is in place |
| Load only the lost part on a survivor | Not built. It is the next step if restores cost too much on many machines |
| Move a leaving node's tasks, shards and values one by one | Not built. A snapshot already moves all of them, with one mechanism |

These are times over the clean run, in virtual time, on four nodes. Four nodes other than the root go in turn, and each is replaced.
They come from `tests/simulation/churn_test.cc`, with and without `-going_back`, and with larger inputs for the first two rows.
The simulator charges nothing for writing or loading a snapshot.

| Job | Clean, s | Deaths, repaired | Deaths, chosen | Notices, repaired | Notices, chosen |
| --- | --- | --- | --- | --- | --- |
| Nested sparks (`sat`) | 62 | 1.37 | 1.04 | 1.74 | 1.00 |
| `minimise` (`tsp`) | 256 | 1.27 | 1.01 | 1.33 | 1.00 |
| A table (`regroup`) | 99 | 1.61 | 1.30 | 1.60 | 1.16 |
| A memo table (`ones`) | 13 | 1.04 | 1.04 | 1.06 | 1.06 |
| Rounds (`share`) | 33 | 1.03 | 1.11 | 1.03 | 1.04 |

So the rule loses a little on rounds whose results are cheap to make again. The stake is only an upper bound on a repair.

## On real processes

These are single runs on four cores of a machine with a load of over 100, so ratios under about 1.3 mean little.

| Case | Before | After | By which change |
| --- | --- | --- | --- |
| `sat`, a random node killed every 2 s | About 2.1 | 1.11 | Going back, with the rate |
| The same with SIGTERM | About 2.4 | 0.85 | The hand-over |
| Four long sparks, one node drained at 70% | 1.75 | 0.96 | The hand-over alone |
| A heap of 600 MB, whose root dies after each 55% of the clean time | Unfinished at 3.5 | 2.04 | The rate alone |
| `levels`, four of six nodes drained, over a run on two | Unfinished at 1.8 | 1.32 | The hand-over alone |
| A spilling job, from its root's exit until it works again | Often 30 s | 1.5 s, at the last of 12, and none over 10 s | Not waiting for more room than wrote the snapshot |

## A fault every 2 s

With those rules alone, a table, a large heap and a search in rounds had not ended at four times their clean time. We merged the nodes' debug logs of each such run,
and found these causes. The figures are single runs on four one-thread nodes, on a machine with a load of 40 to 80, as time over the clean run.

| Cause | How it showed | Change | Effect |
| --- | --- | --- | --- |
| A repair in a job's first seconds never ended | From 2 s on every snapshot of `kemeny` was doubtful, so the price of going back was always all of the work, and the job ran on its root | A node that keeps values has a stake of at least 15 s. A repair that still finds losses after the price is given up | No run is trapped. By itself, `kemeny` was still over 3 |
| The restore came 20 ms before the successor | `bigheap` had two parts on one node and none on the new one, so loads and cuts took twice as long | Wait as long as a restore of the excess would take | A load of 0.4 s, not 0.8 |
| Young's interval ended just after the next loss | Load 0.45 s, interval 1.4 s, cut 0.7 s: nothing was committed | Time one cut to end before the next loss is due | Most runs commit. It helps only if losses are regular |
| A restored run had forgotten what its thunks cost | After one notice, one node of four did all of `kemeny`'s work for 4 s | Save the samples and the sparks' times | A notice every 4 s: 1.44 to 1.23 |
| Hosts ran before the parts were joined | Every spark became a task that waited, and could no longer be stolen | Hold the tasks until then, and save their kinds | `kemeny` 2.43 to 2.27, which is within the noise |
| A cut in the middle of an exchange | A round of 0.35 s took over 2 s after a restore. Once sources could post again, one exchange still lasted for five runs | Cut between two exchanges | `regroup` from over 3.2 to 2.48 |
| Memo tables were not saved | In the simulator, four deaths cost 1.63 once they sent the job back | Save the entries that each node has looked up | 1.10 there. On real processes `ones` was still over 3.1, with cuts of up to 0.7 s, which took 5% of a clean run of 25 s. So the bound now starts at 4 MiB |

[Cheaper cuts and loads](blobs.md) came at the same time. With them `bigheap` went from over 3 to 2.56.

The table's result did not repeat: a later run on more crowded cores was over 3.1. `levels` is over 3.2 in every run. Its parts take 0.5 to 1.5 s to load, and a level takes about a second, so
most runs end before their first cut. In both, the root's part grew: see below.

We considered saving all memo entries, each by the node that made it. A restore would then file every entry on every node, at about 50 ns each, though
most of those of `ones` are never used again. That was not built.

## A node that keeps pausing

| Option | Result |
| --- | --- |
| Take it back at once, as before | `kemeny` took 1.8 to over 2.6 times as long as without it |
| The job does without it for 20 s, and twice as long each time | Chosen: 1.46, for a job of 15 s, all of it from the first pause |
| Give it only small, independent sparks | Not built. It could gain one node's share, and needs every kind of loan to know of it |
| The node keeps out of the cluster by itself | Not built. A pause of all machines at once would then idle them all |

## Wrong guesses

- Tables have spares, so we expected their repairs to beat a rollback. They did not. A rollback still costs a table up to two rounds, since mail is not saved.
  In the simulator a notice cost 0.6 s while the targets of a round of 4.1 s ran, and 7.5 s while its sources did. So the 1.16 above is luck: a later build gave 1.28, which misses the target of 1.25.
  Cutting between two rounds has mended that.
- We forgot that snapshots leave out memo tables. A death loses one node's entries, and a rollback loses all. We first counted them towards the price, at a guess of 1 ms each,
  and now save those that are in use.
- We thought that a leaving node would copy its part to a node that stays, since leavers are no members. When four left at once, they chose each other.
  Now a leaver says so when it keeps a copy, and another partner is asked too.
- We took the stake for an upper bound on a repair. It bounds the work, but not the time, since few nodes have the recipes.
- We dropped the cut between exchanges once sources could post again, as it seemed to gain only half a round. But a run that lasts two rounds is then cut in mid-exchange again.
- Two silent deaths at one moment can cost two rollbacks. The first restore chooses a host whose silence nobody has noticed yet.

## The table of targets

`bench/churn.py` now divides each run's time by the nodes' logs. This was its first run on an idle machine, at 13e8dba7, with eight nodes and a loss every 15 s. The last five columns are seconds of the run with deaths.

| Job | Clean, s | Deaths | Notices | A third | Until the next run | Loading | Thrown away | Pauses | The rest, less the clean run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `sat` | 99 | 1.03 | | | 0.3 | 0.2 | 0.8 | 1.8 | 0 |
| `tsp` | 137 | 1.05 | | | 0.6 | 0.2 | 0.7 | 0.8 | 4 |
| `regroup` | 142 | 0.99 | 0.96 | Cut off | 0.6 | 0.9 | 4.5 | 1.9 | -9 |
| `ones` | 131 | 1.40 | 1.64 | 1.05 | 0.2 | 0.6 | 0.9 | 9.1 | 41 |
| `bigheap` | 215 | Cut off at 1.21 | 1.04 | Cut off | 3.7 | 16 | 19 | 15 | |
| `kemeny` | 180 | Cut off at 1.44 | 1.17 | 0.90 | 13 | 11 | 93 | 8.3 | |
| `levels` | 52 | Cut off at 2 | 1.19 | Cut off | 0.5 | 3.1 | 54 | 0.8 | |

So noticing a loss and starting a run cost under 0.1 s, and three jobs had three different troubles. All figures below are single runs on four nodes of a machine with a load of 50 to 100.

### Memo tables: slow after a restore

A part kept 4 MiB of entries, and each node much the same ones. In `ones` about half of all entries are used again, so each restore cost 9 s. A newcomer after a repair cost 2 s.

| Option | With a death every 2 s | Verdict |
| --- | --- | --- |
| Each node saves the entries that it has looked up, as before | 2.79 | |
| The nodes divide the table among their parts, save all of it, and push their shares after a restore | Over 4 | Each node files every entry, which takes 0.4 s of each 2 |
| The same, but only as much as the run's age has earned | 2.7 | Chosen. Long runs keep everything |
| And a job that lives in its memo tables repairs a loss, and the referee waits while the shares are pushed | 1.88 | Chosen. It went back 5 times in 15, not 24 in 27 |
| Each node logs all that it files, and saves the log as it grows | Not built | It needs no pushing, but 40% more memory, and a copy for each node on the disk |
| Tables outlive a worker | Not built | Filing is most of the cost, so they would have to be in shared memory |

### `levels`: the root's part grew

We had blamed the restores. But in a clean run, too, the root's recipes keep all of its earlier shards: 871 MB, where its tasks needed 384. A restore has no spares, so those recipes could only repeat every round.
A part now leaves them out. After five restores the parts had 390 to 470 MB, where the root's had had 690 and the others' 410. Loading went from 1.6 s to 0.7 s a restore, and the job from over 2 to 1.9, with a death every 10 s.

What is left is the disk. A cut pauses for 0.3 s, but is committed 1.5 s later, since four nodes write 200 MB each, twice. With the wait for a level's end, about 3 s are thrown away at each death. And the job has no snapshot to speak of until its first loss.

### `kemeny`: a repair that was given up

Its heap grows so fast that it has no recent snapshot at its first loss, so it repairs. Lost parts of its pool are needed only much later, so its snapshots stay doubtful, and it gave up after 28 s and lost all of them.
With repairs alone the same job took 1.42 times as long, where giving up took over 2.5. So a repair is now kept while the nodes stay busy. A death in the middle of a cut was also weighed against the snapshot before, though the dead node's part had arrived.

This is not settled. Two runs with the first change were unfinished at over 2. In one the root died after 40 s, and the doubtful snapshot was of no use. A cut pauses the root for 4 to 6 s a gigabyte of scattered `Map` nodes, and every other node waits for it.

### Shared arrays

With a notice every 5 s, the parts of `workloads/memo` grew to 280 to 540 MB each, for a table of 128 MB. After each restore every node fetched the array again, and all its cells. With one address for all copies they stayed under 180 MB.
The job still had not ended at twice its clean time, and we have not found why. We first saved only the identity of lazy arrays, but this one's cells are too dear to travel as thunks.

### Jobs that seemed to hang

Seven of a tester's 308 jobs were still running 90 to 150 s after their faults. We ran six of them again, each with and without faults. All kept printing or ended, and all were about as slow with no fault. Most spill, on nodes of 48 to 96 MB.
That was not the whole of it: [two others did hang](waits-for-lost-shards.md).

### The cut before a loss came too late

At 0b13b7c3 deaths made `kemeny` take 1.70 times as long, and `bigheap` 1.77. Notices cost `kemeny` 1.43, where they had cost 1.17. That was no regression: the run went from 210 s to 176, and the clean one from 180 to 123.

We read whole runs on four crowded cores. In `kemeny`, 8 of 19 deaths came during the cut that was meant to precede them, and six of those threw away 9 to 10 s each. In `bigheap` it was 2 of 8.
The cut's margin was a quarter of its expected time, but cuts vary by more than that. An early cut loses only its margin, so that is now up to the cut's whole time, or an eighth of what is unsaved (a5d3076d).
With it, 1 of 8 deaths of `bigheap` came during a cut, and cost 6 s. This helps only where losses are regular.

| What else a death costs `bigheap`, with 250 to 350 MB a node | Seconds |
| --- | --- |
| Until the next run | 0.1 to 0.9 |
| Loading | 0.6 to 1.5 |
| Each of one or two cuts | 0.5 to 1.1 |
| The margin | About 1 |
| Fetching 100 to 200 MB that the clean run never moves | About 1 |
| At the first death only: all that came before, since no snapshot has the heap | Up to 15 |

We looked for one slow step in a cut of `kemeny` and in a load of `levels`, and found none. Marking, encoding and packing take about 3 s a gigabyte together, and the rest of the pause was the crowded machine.
A load is spread over page faults, copies and decryption.

### What stands in the way

- A silent death is noticed after 2 s, and going back throws those away too. At one every 15 s that alone is 1.15. Only loading the lost part on a survivor would keep them.
- Snapshots cannot both cost under 3% and protect a heap that grows by 100 MB a second. Such a job pays for its first loss with all its work, or with a repair.
- With a death every 2 s, `levels` stops once a load, one level and a cut take longer than that. On crowded cores that was at 55 MB a node.

## A thousand nodes

`churn_test` has a search on 1,000 simulated nodes, of which one is killed and replaced every 86 s. It is run by hand.

| Run | Virtual seconds | Processor minutes |
| --- | --- | --- |
| Clean | 629.9 | 30 |
| Seven deaths, the root's among them, and seven rollbacks | 654.4 | 36 |

That is 1.04 times as long, where the target is 1.1, and both answers were right. These are single runs, of a build from before 28823c77. The simulator charges nothing for writing or loading a snapshot, and this job's parts are tiny.
So it shows that the protocol scales, and says nothing of a large heap.

The first attempt had a larger search in shorter slices, and was stopped after an hour, at 600 virtual seconds. The simulator's time goes into messages, so a smaller search hardly makes a virtual second cheaper.

## The cases

These are single runs at 28cfb4a0, on three crowded cores, where the cases ask for three to six idle ones.

| Case | Figure | Limit |
| --- | --- | --- |
| A drain while long sparks run | 0.85 | 1.35 |
| A heap whose root keeps dying | 2.05 | 2.5 |
| A node that keeps pausing | 1.23 | 1.5 |
| A spilling job's hand-over | 1.9 s | 10 s |
| A tree, with a death every 3 s | 1.20 | 1.5 |
| `levels`, when four of six nodes are drained | **1.19** | 1.1 |
| Nodes that work once four have joined two | **2.4** | At least 4 |

The last two need six cores, so these runs cannot settle them.
