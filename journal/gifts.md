# Moving a heap from the nodes that finish last

**Status:** in use for nodes that have no part of their own. Between other nodes it is off (`even_heaps`), since it lost on separate machines. Notes [Slack], [Gifts] and [Cuttings] have the design.

## The problem

On 250 machines, a heap of 48 GB kept [26% of the cores busy](where-the-time-goes.md). Sparks go to their data, and nothing moved the data, so each walk waited for its fullest node.
A node that joined got nothing at all. `bench/workloads/bigheap/Uneven.hs` makes that harder: half of its objects are live thunks, and one key in 64 has 15% of the work.

Figures are from single runs. Those on one machine had a load of 40 to 110 on 32 cores beside them, so counts mean more than times.

## The limits

A walk takes about 120 ns for each node of the tree, or 15 ns on eight threads. A node and its thunk are 56 bytes, and 12 on a link after packing and Zstandard.
At 150 MB/s, moving a part therefore takes as long as five walks of it, whatever else is done. So a move must be paid for by time that has already been lost, and must last.

## What moves

| Option | For | Against |
| --- | --- | --- |
| Leave a copy with the thief, and remember it | Only a hint. A loss costs nothing | Thunks cannot be copied, and the full node stays full. Not built |
| One large packet, which lends every thunk | Exact, with no new code | About 350 bytes of tables for each thunk, by estimate. Not built |
| The baler, for one subtree | Exact | Two major collections and a walk of the whole heap for each move. Not built |
| **A cutting:** copy what is evaluated, and replace each thunk in place | Exact for thunks, with no collection. Its packed bytes are also the recipe | 32 bytes for each thunk until the next major collection |

A cutting stops its node for 1.7 ns a byte, and opening it takes 1.2. With fresh pages, the first took 5.5.

Nothing says what points to the subtree, so its top stays as a husk. Two ways to place later sparks were built:

| Way | Result |
| --- | --- |
| The husk's fields are placeholders with a size, so the spark goes along with a copy of the husk | The taker dropped that copy after each walk, and fetched it again. Ancestors of husks went too, with a leaf of thunks each time |
| **A table gives the placeholder for the whole, which replaces the husk in the spark** | The heap has the shape that stealing would have left |

## When it moves

| Option | Why not |
| --- | --- |
| The victim counts how long thieves have waited for it | A thief's lifeline stays after it has work again, so every busy node seems late. Not built |
| A least lead of 0.1 s | Noise moved data without end: 732 gifts of 649 MB, for a heap of 235. A gift's own pause adds to the lead, so it is now charged twice |
| Any node gives to one with a second more of slack | On 32 machines, a third of the heap moved. Nodes that were not last gave too |
| **The giver's slack must also be under two thirds of the thief's** | |

## What else was in the way

Most of the time went on these. All but the last three were there before gifts.

| Symptom | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Parts of a kept tree were grown again in every walk | A loan that was only lent on counted as dropped, so the tree seemed to be searched once, and its thunks were copied | Only a node's own loans count | 3,000 steals in later walks | 70 |
| Millions of thunks were copied, and all nodes waited | A hot subtree seemed worth a copy at 400 ns an object. A lazy one goes in packets, and reading ahead then draws all of it | A lazy tree costs 16 times as much, and is never free | 10 million thunks on 32 machines | None, and 29% busy against 20% |
| The same, when a race began late | Its host took no sparks, so the others fetched its part | It takes those that follow a tree | 3.9 million thunks in one run of three | None seen since |
| `test_later_walks_move_little_of_a_spread_tree` failed on starved cores | Waiting for cores counted as a loss, so the run retreated, and its root fetched the tree. Sealing loans' inputs had been suspected, wrongly | No loss is counted with under half of the cores | With eight nodes on one core: 85 and 105 MB in two runs of three | 0.01 to 0.05 MB in ten of ten |
| Givers were stopped for 92 s of 220 | Any bale made each look at the queue search every spark's input for spilled data | The search is made once for a spark | | |
| Givers and takers collected a tenth of the time | A spark that went back to its lender was cancelled, and that hurries a collection | Not mended: see below | | |
| One kill in 16 sent a job back, if `main` read the tree | The root had taken a gift, whose exits have no route | The root takes none | 11 of 179 | 2 of 267 |

## Results

`Uneven.hs`, with the share of threads that were at work. The runs on separate machines were stopped before their end, so their answers were not checked, but for their first eight lines against each other.

| Cluster and heap | Without gifts | With gifts to any node |
| --- | --- | --- |
| One node of one thread and 0.5 GB, which seven join | One thread at work | 4.4 to 4.7 threads at the end. This is the default |
| Six nodes of two threads on one machine, with the slow link; 1 GB | 57% | 76% in the last half, after 18 gifts |
| 32 machines of 8 cores; 2.1 billion objects in 60 GB; at first | 20% | 8% |
| The same, after the changes above | **29%**, and 3.2 s a walk | 20%, and 4.7 s a walk. In its best 20 s, a walk took 2.6 |

**So the target of 60% is missed.** Nodes that join were not tried on separate machines.

The last run made 938 gifts of 7.9 GB, and cutting those should take about 25 s of one node in all. Yet its threads spent 2,980 s communicating, against 6,830 at work. Without gifts that was 1,110 against 4,450, and the worst node
was stopped for 17 s of 60. On two of the three busiest givers, 12 and 15% of all samples were threads that waited in a pause, while the loop's own samples were chiefly in stopping the others.
So the cost seems to be the pauses themselves: each spark that follows its data stops all threads of two nodes, and each gift adds one to every later walk. That was not confirmed.

**Wrong guess:** that one machine would show this. There a node had two threads, and a pause costs little.

## What stands in the way

- Sparks are placed and lent in pauses, as above.
- A spark that follows its data back to its lender is cancelled, which hurries a major collection. Ignoring such cancellations cut those from 46 to 20 on six local nodes. On 32 machines they were few.
- Each node's major collections come at times of its own, and each holds up a walk. At 1% of a node's time, that could be a third of the time of 32.
- A spark is made only when its maker gets there. With one thread a node, a chunk that hangs below another's work starts late, and no move mends that.
- A cutting is made by one thread while the others stand still.
- An input of over 16 MB does not move, nor does one whose top is an array, nor one of a list that is shared out in rounds.
- A subtree that has been copied once has a name for each thunk, and then has no small cut.
- A restore forgets the table of husks.
