# Where and when sparks run

**Status:** in use, but for the debt, which [the race](race.md) has replaced. The manual has the present details.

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

## From rests to a debt

Idle machine, 8x4, before the change. Rests cost the eight searches that rested 18% in the mean at `large` (circuits 7.7 and 9.9 for 4.7 and 5.0). But on eight short losers at `medium`, on a noisy host,
they gained 26% (redeal, alignment). I deleted them on the first figure alone, and was wrong: samegame and qap went from 53 s to over 75. "Stop resting jobs that seem to lose by spreading" removes the ledger.

The debt keeps what was right, that the cost of a loan must be measured. It needs no reports, and its consequence is a price, so a long list is never refused. Simulated 8x4, one run a cell:

| | 1x4 | Neither | Debt of 200 ms at most |
| --- | --- | --- | --- |
| redeal | | 8.5 | 4.3 |
| alignment | 1.6 | 3.0 | 2.1 |
| relay | 0.71 | 1.6 | 0.70 |
| semiring | 0.67 | 0.8 to 1.6 | 0.70 |
| typable | 0.58 | 1.2 | 1.3 |

Each later step closed a leak that a log of the debt showed:

| Leak | Change | Effect |
| --- | --- | --- |
| A trial of seconds counted as 200 ms, and a recursion's waits were credited as work | A bound of 8 s; a helped spark's time is at most its node's work | samegame `15 6000 1`: 21 s before hands, then 7.6; 1x4 has 2.2 to 2.9 |
| Longer waits and forced collections were free | They are charged | 4.6 |
| Merges followed results to other nodes, and took unstarted sparks along | They stay while there is debt | None that shows through the noise |
| That kept walks from their trees, which made more debt | A direct input always draws | `Heaps.hs sparks 23` on six nodes of 96 MB: 6 to 12 s, then 0.8 to 1.1 |

On the idle machine at `large`, with the first of those rows: resetword 44.8 (65 with rests; 35 on 1x4), samegame over 50 (53; 40). **The loss is not bounded yet.** With all but the last row, samegame `9 40000 1` took 6 to 17 simulated seconds
on a loaded machine, where 1x4 took 4 on a quieter one. At `large` on a noisy host, 1x4 and then 8x4: resetword 37.0, 37.7; qap 51.7, 39.5; **samegame 47.1, over 70, which is worse than with rests**.

## Hands

qap and samegame deal their pools with `transpose`. A borrower fetched each hand a few cells at a time, and the root sealed overlapping lists for it. Simulated 8x4, qap `12 1`, one run each; 1x4 takes 0.6 to 0.7:

| | Seconds | Waits |
| --- | --- | --- |
| Before | 0.53 | 2,220 |
| Only sending tiny values again, where the reader had often dropped them | 0.50 | 1,060 |
| Only walking the hands first | 0.34 | 1,240 |
| Both | 0.25 | 57 |

On the idle machine at `large` it went from 52.5 to 28.9 (1x4: 49), with the root stopped for half of that. In a profile, measuring the loans takes nearly as long as packing them.
The walk must be urgent: on a node of one thread `main` kept it from running.

## Smaller rules, each by itself

Simulated 8x4 at `medium` on a loaded machine, where equal runs differ by a fifth.

| Rule | Effect | Verdict |
| --- | --- | --- |
| A spark whose input is being evaluated stays | A chain on eight nodes, in virtual time: 1.12 times one node's time, then 1.00 | Kept |
| Keeping a maker's newest spark, beside that | 0.815 with, 0.812 without, over ten programs | Deleted |
| A wait for a blackhole without a task record is a stall | circuits' root kept nearly all of 4,000 sparks in 2 of some 25 runs. I infer this cause, and did not reproduce it | Kept |
| No displacing on a cluster, unless the search may stop early | implicates 0.87 for 0.94; three others alike | Kept, thinly |
| Ballast judges an untimed list by its running sparks | It had held polycubes' last sparks for 0.3 s. No gain in time | Kept, thinly |
| A lone spark's time is a sixteenth of its maker's, not half | bigheap's later walks on real 8x1 sent 1 to 7 MB with a half, 0.1 to 2.8 with an eighth, and 0.1 with none. implicates was not timed with it | Kept |
| `Loot` | implicates 0.94 with, 1.07 without; runway 1.15, 0.97 | Undecided |
| Pipelines | stages 0.33 with, 0.50 without | Kept |
| Holding a kind once it has a started task for each thread and any waits | graver 1.59 for 1.56 | Left out |
| Never holding sparks that have followed their data | rotations 1.51 for 1.79, implicates 1.08 for 0.96 | Left out |
| Seven waiters before a relay; dearer steals at second hand; 80 ns an object; fewer collections for regions; free long collections | No mean moved beyond the noise | Left out |

Bundles were not measured again. Claims on tasks, top sparks and result samples are no heuristics: they give urgency, progress and the diagnosis.

The worst seed of the first solution (5.2 times) was a priority inversion: a displaced task held a claim on an entry for 50 ms. With claims that last an eighth of the run's age it has 7.2, and the median 8.1.

## Why rounds do not gain

The method: timelines and logs of real processes, on 4x2 and 8x1. Every figure is of one run, and the machine was loaded unless it says idle.

My first guess was that the debt, or ballast, keeps shards on the root. It was wrong. On the idle machine, eleven sharing searches took 5.94 s in the mean on 8x4, and 5.57 without any debt, which is within the noise.
resetword and samegame then passed 40 s. Without ballast for lists, none of five programs gained over 2% on 4x2. Moving and collecting simply cost more than evaluating: resetword `24 1` spent 17 s on the one and 8 on the other, for 3 s of work.

Major collections add up. On 8x1, without the debt:

| | Run | Some node is in one | The worst node is |
| --- | --- | --- | --- |
| rotations | 10.9 | 5.3 | 1.0 |
| filterlock | 10.3 | 4.6 | 1.3 |
| visited | 5.6 | 2.1 | 0.4 |
| cospectral | 11.3 | 5.3 | 1.2 |

Four changes were tried. "Collect together, bring losing shards home, and try two ways to lend rounds" has them all behind switches, and the next commit removes all but the last.

| Change | Without | With | Verdict |
| --- | --- | --- | --- |
| A node announces a major collection at 85% of the way to it, and those past 35% join: rotations, filterlock and visited on 8x1 | 7.3, 9.5, 9.3 | 4.8, 9.3, 7.2 | Promising, but left out unproved. Equal runs differed as much, and the collections still overlapped little |
| The same: rotations, endgame and filterlock, simulated 8x4 | 2.04, 1.90, 1.85 | 1.71, 1.92, 1.90 | |
| On top of that, a steady list without shards is dealt at once, by position: the same three | 1.71, 1.92, 1.90 | 2.02, 1.89, 2.04 | Left out. endgame sent as many bytes as before |
| The same: 100 rounds of 32 sparks of 0.3 ms that exchange their results | 0.57 | 0.56 | It halved the waiting, and no more |
| A merge is not lent while the sparks that it reads have not started: samegame `12 10000 1`, simulated 8x4 | 2.8 | 5.0 | Left out. Later runs without it took 5.5 and 6.0, so this shows only that it is no cure |
| Shards come home once the surcharge would pay for fetching them: resetword `24 2`, simulated 8x4 on the slow link | 25.1 | 5.1 | Kept |

Before the last change, any shard of 8 kB drew its spark whatever the debt, so a job that had spread its shards lost for as long as they lived.

Six times the surcharge for a lone spark was left out. In two simulated runs each, restack took 5.5 and 5.3 for 5.5 and 4.5, pointsto 6.6 and 7.2 for 7.1 and 7.7, and implicates 0.72 and 0.70 for 0.53 and 0.62.
Ballast now weighs a list of light sparks once, where weighing at each steal took 0.4 s of qap's 3 s of pauses. What that gains has not been timed.

## Against the targets

| Measure | Target | Measured |
| --- | --- | --- |
| Ten unseen searches, 8x4 over 1x4; the six that share; the worst | 4; 3; 0.9 | 2.15; 1.29; 0.66. One run on the idle machine, at 7fe461db, before shards came home |
| `bench/searches`, likewise | 3.5 | Not timed again. It was 2.4 |
| Eight separate machines | 3 | Not timed with these changes |
| The slowest of five runs, over the fastest | 1.5 | Not timed. Three simulated runs of samegame differ by 2.1 times |
| Round trips in a round of tiny sparks | 8 | Not timed again. It was 38 |
| Lines in `graph`, `sched` and `policy` | 22,000 | 30,422 |

## What to do next

1. **The loss is still not bounded.** Only the root has a debt. In samegame and cbpe, borrowers make sparks and send them about while the root lends next to nothing, and cbpe lends over a thousand untimed sparks in its first half second.
   Simulated 8x4 takes 2.8 to 6.0 s for 2.3 on samegame, and 3.2 to 4.1 for 0.85 on cbpe, which 9238bc0 ran in two thirds of the time. Let grants carry the surcharge, and time the sparks that are entered on demand.
   restack is a recursion, whose root goes on lending while in debt, since a branch takes longer than the surcharge. pointsto loses while it first links its modules, and then stays on the root.
2. Time resetword, filterlock and bigheap on the idle machine and on separate ones, now that shards come home.
3. Collect together, but let the heap put a major collection off until it has been announced. Better still, serve sealed bytes during one.
4. A round of tiny sparks takes far more than 8 round trips, and dealing it at once did not help. Every result's head still passes through the root.
5. A job that lends nothing loses 12 to 20% on short rounds (`relay 16 400 60000` on four nodes). Thieves are woken in vain each round. `run` then blames a sequential stretch.
   For breads it blames too few sparks, where the time goes on a sequential stretch and on moving one large input.
6. circuits' `main` fetches over a thousand tiny leaves of results one by one. A miss should fetch those of the sibling results.
7. Nothing shows yet that the slowest of five runs is within 1.5 of the fastest. `Ballast` still learns by five counts, where one rule might do.
