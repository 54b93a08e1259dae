# Where and when sparks run

**Problem.** Searches that share data ran 1.3 to 1.6 times as fast on eight nodes as on one. Traces showed four faults of the scheduler, apart from the cost of moving data.
Nodes took consumers and left the producers to one node. Waits for evaluation were booked as losses, and a rest, which made the root fetch everything, lengthened itself.
Shards were spread by whichever thief came first, and stayed so. Subtrees moved to sparks.

**How far to trust the figures.** Most are single runs on a 32-core machine whose load was 10 to 120, where equal runs differ by up to two times. "Simulated" means `predict`, which
collects on one thread. "Idle" means the idle machine, also with one run a cell. The link is 0.3 ms and 1,250 MB/s. `8x4` is eight nodes of four threads. Times are seconds.

## The first version (9ae2a93d) against 9238bc0

8x1 at `medium`, before regions, without the root's keeper:

| Program | One node | Before | After | Cause, from the traces |
| --- | --- | --- | --- | --- |
| regroup | 4.4 | 9.0 | 1.6 | Waiting nodes take producers. Other runs took 7 until the packer knew the sparked codes |
| topspin | 4.5 | 4.4 | 2.2 | Likewise |
| lemmas | 2.4 | 3.2 | 1.9 | A wait for evaluation is no loss |
| cayley | 2.9 | 2.3 | 1.0 | No rest, and shards stay |
| jobshop | 5.6 | 6.7 | 4.6 | |
| runway | 2.6 | 2.2 | 2.0 | See "Walks" |
| filterlock, circuits, protocol | 4.6, 3.9, 2.9 | 4.9, 2.0, 2.6 | 6.5, 3.3, 4.4 | **Worse**: trials last longer, and moving still lost |
| redeal | 3.4 | 7.1 | over 10 | **Worse**, likewise. 6.9 with regions |

With regions, on the idle machine at `large`, 1x4 and then 8x4: regroup 19.3, 4.5; cayley 6.3, 1.7; detach 26.1, 8.8; openpool 14.9, 6.2; topspin 22.8, 11.0; metapaths 8.5, 5.0; runway 8.6, 5.3;
circuits 7.0, 4.5; lemmas 6.4, 4.8; filterlock 9.9, 7.8. The geometric mean is 2.1, so **the aim of 4 is missed**. queens takes 1.4, sat 2.5, egyptian 2.3 and golomb 5.2, but I have no
pairs that could show a loss of 3%.

## Each rule by itself

| Rule, and its switch | With | Without | Verdict |
| --- | --- | --- | --- |
| Evening out shards, `dealing`: the 15-puzzle by levels to depth 20, simulated 8x1, three seeds | 2.0, 2.0, 2.1 | 2.5, 4.0, 6.1 | Kept |
| The same: cayley, simulated 8x1; simulated 8x4; idle 8x4 at `large` | 1.05; 0.6, 0.8; 2.1 to 6.6 | 1.06; 0.8, 0.9; 1.7 | The last is against it. Repeat it |
| Collecting early on idle nodes: those two, simulated 8x1 | 2.05, 1.06 | 2.13, 1.05 | Deleted. "Collect early while a round waits" has it |
| Calling in: twelve programs that lose by spreading, 8x1 | Faster on 3, slower on 7 | | Deleted. "Rest, hold and place sparks by their kind" has it behind a switch |
| `rests`, idle 8x4: circuits; runway; cayley | 4.3; 6.4; 6.6 | over 10; 4.7; 2.3 | Undecided: circuits also passed 10 in two runs with rests on |
| `pipelines` and `settling`, idle 8x4, five programs | | 0.3 to 1.7 times as long | Undecided |
| Watching a walk on every node: runway, simulated 8x1 | 1.0 to 1.2, 2 to 23 MB | 1.4, 198 MB | Kept |
| A lone spark's mean does not pay for its input: bigheap, simulated 8x1 | 0.1 MB | 7 to 47 MB | Kept |

`stalls` and `ballast` were not measured by themselves on sharing programs, nor was parking only past half of the limit, whose reason is an earlier run of kolakoski (20.9 for 26.5).

## The ledger

The old one counted the root's waits. A prototype counted only protocol time, against 1.5 times the work, which rests a job that gets 30% out of 32 threads, and never one that only waits for round
trips. This one asks how long the root alone would have taken for the same work. Three wrong guesses:

- Work as the time for which a thread *had* a task. It missed every loss of alignment and relay. It is now the time in slices, with collections left out.
- Decoding as work. protocol decodes its set on every node, and showed 9.5 s of evaluation for 2.8 and no loss. It is now overhead, at 4 ns a byte.
- A rest that stops all lending. A search by levels fails on its tiny first levels and then does its large ones alone. A rest now names codes, and lifts at four times the work.

## Stalls

Convoys, the delay for all sparks and the stalled thief were three guesses at one fact: the next spark of this kind would wait too. Holding only the kind makes a waiting node an idle one, so it needs no
protocol for finding producers. A first hold of 4 ms let so many readers pile up on a hot thunk that each node took 174 kB for 132.

regroup stayed serial in most runs even so. Its 256 sparked producers had gone along with the first consumer as plain thunks, since the packer knew a code as sparked only once one had been lent.
A chain of 1,000 sparks moved 14,000 times, each after the last.

## Lists and dealing

A maker must not enter a spark before the loop has seen it, and a pause for each is dear. So `parList` says where it ends. I first dealt a list when it was seen whole, but the spine of a lazy
`transpose` waits in the middle, so it never was. The plan is now made from one list and carried out with the next, which also leaves alone the lists that come once.

## Walks

One spark that its maker enters unseen draws a subtree, and the copy makes more look cheap. Watching only 8 sparks after an arrival cost runway 198 MB. Watching 256 still leaked over 90 MB in
about every third run, when the count ran out. Renewing it with work ended that on 8x1. One of four runs on 8x4 still sent 98 MB.

## A search for the first solution

`clique first` on 16 simulated nodes has 7.6 to 8.0 times one node's speed, where 9238bc0 had about 8. Some sixty settings of the order's constants, passing leads on at second hand, and never displacing a leaf
gained under 3% or lost. Without copies of thunks it has 8.5. Not holding earlier sparks, a shorter first hold, and asking any neighbour alike gave 5% together.

The iterative deepening that took 1.6 to 8.6 s on four nodes was not the order. The sampler kept watching one long leaf.

## Where the time went after that

The method: draw a trace as one row a node, with the number of busy threads in each hundredth of the run, and log why each waiting spark is refused to a sleeper. Unless they say otherwise, figures are
simulated 8x4 at `medium`, one to three runs each, on a loaded machine. The same work took 9 to 13 processor seconds there, so I give the mean number of busy threads, which is steadier than the time.

### A recursion that one node keeps (implicates)

| Rules, each added to the last | Busy threads, of 32 | What the trace showed then |
| --- | --- | --- |
| None | 9.9 | Thieves sent the sparks of a stolen branch back to the root, whose ballast kept them |
| A lone spark pays with its maker's time; no following an input of unknown size | 7.9, 9.1 | The same, so the second rule went again |
| A stolen branch stays (`Loot`) | 7.0 to 8.1 | **Worse.** Up to 178 started tasks on the root, and no spark left |
| The loop counts tasks that have made sparks as stalls | 8.9 to 9.7 | The root waited for sparks of another code, which I took for its own |
| It tells those apart by their code | 9.4 to 10.8 | Still 80 tasks: a tree of 512 leaves unfolds in 0.3 ms, before the loop looks |
| Earlier sparks are held too | 9.3 to 10.6 | A wrong guess, and went again |
| The evaluator counts the stall, and the loop takes it back | 12.2 to 12.9 | All nodes end each phase together |

The lone spark's time and `Loot` were not measured again after the last step, so they have yet to earn their place. Without any ballast the last row was as good.

### The others

| Program | Cause | Done |
| --- | --- | --- |
| filterlock | The root had half of 128 shards, and ballast kept them beside idle nodes. Rests grew to 8 s from failures on tiny levels | A long list pays more; collections in the ledger. Together, at depth 24: 5.1 s, then 4.7 with a factor of up to 4, then 3.8 with 4 and with 8 |
| rotations | It collects for 60% of its time on one node, and the ledger saw no gain in spreading that | 2 rests and 1.6 s became none and 1.4 to 1.6. Real 8x1 still rested 4 times |
| rotations, visited | A node that collects serves nothing, so every consumer waits out each node's pauses in turn | Open |
| topspin, filterlock | In slow runs, one census stopped the root for 7 to 9 s | See [regions](regions.md) |
| topspin | In one run the root built its second table only after all the others, 5 s late. I infer that an evaluation ahead entered that spark and slept | `Scheduler::park`. No test reproduces it |
| carmichael | In the slow mode another node has the spine of the primes, and evaluates it ahead for the root, for 10 s with its other threads stopped | Open |
| endgame | Each short spark waits for a few fetches in a row | Holding no kind whose waiting tasks are under 8 ms of work gave 1.54 for 1.65. Left out |
| circuits | `main` fetches 1,400 tiny values one by one, for the last 40% | Open |

A job that is ahead now saves up to its age, not a quarter, since cospectral took over 25 s with rests and 12 without. Only the ledger's unit tests show what that does.

### The switches

Idle machine, 8x4 at `large`, 7e7217d4, one run a cell:

| | All on | No rests | No settling | No dealing | No pipelines | No ballast | No stalls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| lemmas | 6.1 | 7.8 | 7.0 | 4.2 | 8.0 | 9.8 | 4.5 |
| runway | 3.5 | 3.2 | 3.4 | 4.6 | 3.1 | 6.1 | 3.0 |
| circuits | 4.2 | 4.3 | 11.3 | 4.0 | 4.7 | 4.5 | 7.1 |

Without ballast runway sends 50 times the bytes, and without dealing 4 times. Without stalls, real 8x1 takes 7.0 for 3.4 on implicates, and 8.5 for 5.5 on endgame. Without pipelines, stages takes 0.48 for 0.40.
All five stay, and their switches are gone, but **the case for dealing and pipelines is thin**. Rests gained nothing on seven of eight sharing programs, and keep their switch. They are for redeal and its like.

### The first solution again

The median of `Scheduling.SoDoesAShorterOne` is 7.9, where it needs 8. Forty more settings gave 7.3 to 7.94. Without copies of thunks it is 8.6, so that is where to look.

About one seed in 40 takes a third longer than the median, which is near the test's other limit. Three changes together ended that (the worst of 80 seeds took 56 ms for 70): in an ordered search,
a first hold of 1 ms for an untimed kind, lending held kinds to those who ask for earlier work, and giving idle thieves the earliest sparks. I left them out. Single runs of golomb, sat and egyptian
were 8 to 15% slower, and without the third a chain of sparks lost more than its ninth.

## What to do next

1. Measure on an idle machine, five runs a cell. Nothing here shows that the slowest run is within 1.5 of the fastest. Decide on rests, dealing, pipelines and `Loot`.
2. carmichael's slow mode: keep a stream that the root holds on the root, or evaluate ahead in an ordinary task.
3. Serve sealed bytes during a collection, or have the nodes of an exchange collect together.
4. `transpose`. Each consumer pulls the tails of all rows through the root (visited). Evaluate a column's spine before its spark is lent.
5. Jobs that lose by spreading (redeal, tardy, typable) are still under 0.9. The loss is in what is out when a rest begins, and in the root's collections, which the ledger leaves out. In typable, thunks that were lent with the first chunks are evaluated ahead for the root all through its rests.
   Near the memory limit it is far worse: lazy maps of strings that 96 sparks read took 13 to 40 s in half of the runs on four nodes of 64 MB, where 9238bc0 took 1.5 to 4.1.
   The job rests, and the loans that are out probably thrash. That may be the case in which calling in earned its place.
6. A round of 32 tiny producers and 32 consumers costs about 10 round trips on a simulated link of 2 ms with 8x4, and 15 with 8x1. The aim is 8. `Placement::place` takes 60 to 100 µs a spark, with the root stopped.
7. Give `src/sched` its folders. `Ballast` still learns by five counts, where one rule might do.
