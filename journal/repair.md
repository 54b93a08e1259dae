# Repair

**Status:** in use. The manual has the present details.

**Problem.** The starting design said not to merge placeholders with different routes. The heap merges them, one for each
address, since that keeps sharing, and finds cycles of repairs with a probe. This entry records what that
cost in bugs and restarts, and how far the simulator can be trusted.

## The wrong answer

The campaign on real processes saved a wrong answer for `prover check 4000 4 1 40` in between 1 job of 30 and 1 of 140, and nodes crashed in
generated code. The simulator had never failed so.

Wrong guesses, each ruled out by reading or by a counter: a kept result under a colliding name (one wrong run had kept nothing);
a message for a node's earlier incarnation (another had no fault at all); a miscounted run in a route; a default value, which
reads as `Nothing`; a stale pointer after a collection.

What helped was the kernel's record of the crashes. The bad address was always a pointer shifted by one byte, which is a load
with the wrong tag: a list cell stood where a pair belonged. Pretending that one fetch in five was lost, on a larger input, gave
a seed that crashed every time, and a log of every address in every packet led back from there.

**Cause.** A task that needs a lost value fails with that value's `Failure` object, and so do all its thunks. The packer gave
addresses to objects. So the tail of a list, which had failed for want of a row, left under *the row's* address. The reader had
that row, and used it as the tail. An address must name one value, and a failure is not one. `fa01f0a` gives each mention
of a failure a new address. The campaign then ran 208 faults without a violation.

**Why the simulator missed it.** It needs one node to give up a value while a second reads a structure that depends on it, and a
third way to the value. The shapes were too small, and early collection struck once. Now there is a lazily transposed matrix,
larger inputs, and a fault that drops references again and again. An observer also compares what every node has for each
address. With the bug put back, it fails seed 142 of `--shapes "matrix 30"`.

## Repairs without a fault

A fifth of `prover check` jobs repaired something though nothing had failed. There were two causes.

1. A reader is often pointed past its holder to the value's source. That source may have dropped the value, and been told of it
   again. Two nodes then waited for each other while a third held the value. The first remedy had refused only a fetch from the
   placeholder's own source, and could refuse the one node that had a hold. Now only holds are trusted, and all else is a shortcut
   that falls back on them (`5b85cb8`). In seeds without faults, 12 of 3,000 failed so before, and none of 4,000 after.
2. We guessed that the rest were tasks kept alive by recipes, running on without holds. They were not. At the end of a search for a
   first solution, nodes that had stopped told slower ones "gone", and those recalled their loans (`a7b20bf`). In 2,500 seeds
   of `clique first`, 19 failed before and none after.

Fresh seeds also found a node that kept a job for ever, in two ways (it had left the cluster; it had joined by a pulse from
before a break), and evaluation ahead that ran an endless stream past a small memory limit.

## Seeds

Each batch used seeds that had not been run before.

| Commit | First seed | Seeds | Failed | Why |
| --- | --- | --- | --- | --- |
| `5b85cb8` | 100,000 | 20,000 | 16 | Repairs as a job ends, evaluation ahead, a job kept for ever |
| `a7b20bf` | 200,000 | 25,000 | 3 | A job kept for ever |
| `879281c` | 300,000 and 400,000 | 55,000 | 0 | |
| `de4f613` | 1,000,000 | 100,000 | 0 | |
| `45c5159` | 2,000,000 | 80,000 | 0 | |
| `71c65eb` | 3,000,000 | 100,000 | 28 | One repair without a fault, after a census. 27 ran out of memory after a fault, in a new shape whose limit was less than one packet fills. That shape now takes no faults, and a shorter one does |
| `f42c328` | 4,000,000 | 100,000 | 0 | |

The last batch injected 155,169 faults, and none of its 17,164 single kills restarted a job. The batches at `de4f613` and `45c5159` injected 320,944 faults, which caused 135,769 repairs and 21,822 restarts.

## Breaking each rule

`tests/simulation/break_rules.py` applies each patch of `broken_rules.toml` to a copy of the tree, and expects `simulate` to fail.
At first, with throwaway patches, 11 of 17 were caught. What the others needed:

| Rule | Why it was not caught | What catches it |
| --- | --- | --- |
| A cycle through a repair is not `<<loop>>` | No recipe both read a value and was its only route | The shape `relay`, where sparks return parts of other sparks' results |
| A node never rejoins a run | An orphan leaves after 10 s, and few simulated jobs last so long | A fault that makes a node leave at once |
| Routes have paths; a repair is not lent; merging loses no route | They only save work, and nothing bounded restarts | One node is killed at a random moment of a rehearsed run, and at most 1 such kill in 200 may restart its job |
| A loss inside a packet is sent as a reference | It saves work only after a second loss below the root | Nothing. It is not a rule of the starting design, and its patch is not in the list |

New rules got shapes too: `deferred` for thunks that are lent on demand, and `stream` for recipes that must yield. `stream` found a real
fault at once. A repair held the head of the value that it walked, so repairing a long stream ran the node out of memory.

Some rules of the starting design have no patch.

| Rule | Why |
| --- | --- |
| Placeholders with different routes are not merged; separate loans share no pointers; a node's own address stays a placeholder | We merge. The rules that stand in their place are patched: no route is lost, a cycle gives way, and the root is lent no thunk that it fetches |
| The first write-back wins | All write-backs are equal, and a placeholder's record ends with the first, so there is nothing to overwrite |
| The store's rules | `Chaos/BrokenRule` in `store_test` breaks nine, and the Spin model four |

## A hang that the simulator missed

About 1 run in 100 of a tangle on real processes stopped for ever, without a fault. Both stuck runs had cancelled a loan, so we
read the cancellation code for ten minutes, in vain. A dump of every task's wait showed the cause at once. A task that evaluates
ahead of a reader belongs to the scheduler only once it has overrun. A timer can interrupt it before that, and whoever then blocks
on one of its thunks finds no owner to hurry. It was later set aside with nobody's claim on it (`b1a3222`). The simulator had no
interrupts. It has them now, but 1,500 seeds still did not find this, so a unit test covers it.

## What a fault costs

With one node other than the root killed, 100 seeds for each of 17 shapes restarted 5 jobs: `countdown` 3, `prover check` 1 and
the matrix 1 (`simulate --faults one-kill`). `bigheap 2000000 12 1 6` under `predict`, with one node of ten killed at 70%, added
10%, 14%, 14% and 38%, and never restarted.

A restart itself cost 1.5 s, because a root that gave up waited to be missed. It now tells the replicas, and a restarted
`prover check 4000 4 1 40`, which takes about 0.35 s clean, mostly ends after 0.6 to 0.8 s, where it took 1.8 to 2.1 s.

That job restarted after 3 deaths in 10 on 4 nodes. [Routes](routes.md) tells how that was ended.

## A repair that runs out of memory

`stream 12000` failed with "out of memory" in 12 of 600 seeds with faults, each after one repair and no restart. The shape was first
excused from faults, on the guess that its limit was too small. That hid a real fault: making a stream again can hold more than making it
once, and the job then failed for something that only a loss had caused. Such a run now starts again. A true leak fails in the next run, which
has no repair. The shape takes faults again, and 2,000 seeds of it pass.

## Figures from earlier builds

At cfd8d25, on 32 idle cores: `bench/faults.py clique-count sat prover --size huge --nodes 32`. Median (worst) of five runs. Figures in bold miss their target.

| Fault | Target | `clique-count` | `sat` | `prover` |
| --- | --- | --- | --- | --- |
| None: the clean time | | 6.5 s | 11.5 s | 11.6 s |
| One node killed | 5% | 2% (**6%**) | 3% (**6%**) | 1% (3%) |
| One node paused | 5%, plus 2 s to notice | 3% (6%) | 2% (4%) | 1% (4%) |
| A tenth of the nodes killed | 25% | 6% (13%) | 4% (6%) | 6% (8%) |

| Case | Target | Measured |
| --- | --- | --- |
| A tenth of the nodes killed under `bigheap` at `large`, on 16 cores of a busy machine (`aa4bed8`) | 40%, with `restarts` 0 | 38% (**68%**), with `restarts` 0 |
| One replica killed while 40 users submit | No failure; the slowest 1% at most twice as slow | Met: see the store |

### Jobs that share data

```console
$ bench/faults.py share-rounds memo --size large --nodes 6x2 --faults tenth --link-round-trip 0.3 --link-rate 1250
```

These are from 12 cores of a heavily loaded machine, so they are rough. Cells are the median (worst) of three runs for `share-rounds` and two for
`memo`. `visited` is at `medium`, in single runs.

| Fault | Target | `share-rounds` | `memo` | `visited` |
| --- | --- | --- | --- | --- |
| None: the clean time | | 5.2 s | 7.4 s | 26 s |
| One node of six killed | 25% | 5% (16%) | 16% (21%) | -5% |

`bench/endurance.py` keeps any cluster busy with long jobs while something else makes its machines fail. It checks every answer, and reports the
time added and each node's memory.

Scaling has such a run, and the loss of 30 machines of 300.

## The cost of being ready, on earlier builds

No setting turns recipes and routes off, but `bench/unready.patch` does. Build a second copy of the tree with it, and compare:

```console
$ bench/run.py sat prover clique-count --size huge --nodes 32 --no-ghc --baseline COPY/build/bin/lazuli
```

The target is 3%. Seconds are the median (range) of three alternating runs at `huge`, or five at `large`.

| Program | Size | Ready | Not ready | Cost |
| --- | --- | --- | --- | --- |
| `sat` | `huge` | 11.40 (11.16-11.43) | 11.15 (11.06-11.29) | 2% |
| `prover` | `huge` | 11.51 (11.51-11.53) | 11.42 (11.33-11.54) | 1% |
| `clique-count` | `huge` | 6.12 (6.06-6.21) | 6.16 (6.11-6.18) | -1% |
| `queens` | `large` | 0.83 (0.82-0.84) | 0.82 (0.81-0.84) | 1% |
| `bigheap` | `large` | 1.30 (1.21-2.18) | 1.25 (1.11-1.38) | **4%** |

On 16 cores of a busy machine, at commit `aa4bed8`, `bigheap` paid 14 to 21% and `tiling` at `medium` 17%, with ranges that overlap.
