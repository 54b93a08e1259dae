# A shared bound

**Status:** in use. The manual has the present details.

**Problem.** Pure sparks cannot share a best-so-far. On 8 cores a tour of 19 cities took 27 s with a fixed bound, 9.2 s in waves,
and 4.1 s when told the optimum. `minimise` must share the bound, yet give one answer, also when nodes fail or never end, and also
under `eval`, which has one task.

## Options

| Option | Why not, or why |
| --- | --- |
| Sparks return `()`, and solutions travel only as gossip | A node can die after its `()` has arrived and before its solution has. That is a wrong answer |
| Sparks return the best node itself | A repair evaluates the spark again, and may find another node. A route into the first value would then lead into the second |
| Best first, as the definition reads | Always ends, but keeps every open node. It is the module for GHC |
| Depth first alone | Never ends on a tree whose left branch has no bottom |
| Passes under a rising ceiling alone | Repeats work, and a ceiling that overshoots can still meet an endless branch |
| A central queue of budgeted subtrees, as in mts | Needs a wait for any of many results, and one coordinator for 1,000 cores |
| **Flat reports; two searches in growing rounds** | Every wait is an ordinary one that ends, because every spark ends with its round |

Only the last was built. The others fail a requirement, so there was no speed to compare.

Failures are caught by running each dive as a task. Catching on the same stack would have to tell the dive's blackholes from its
callers', and a task already has an identity for that. An overdue task is kept dormant, since it may hold a shared thunk.

The dive reads the bound once, at its start, and stops at each solution. So it is pure, and has no call of the runtime for each node.

## Wrong guesses

- The board's names first counted from 0 on every node. Two searches then shared a board, and one took the other's path. The default
  seed is now random, and nodes derive theirs from their incarnation and the run.
- Patience was first to be wall time. On a node that 40 jobs share, every dive would have been overdue. It counts running and
  blocked time only.

## Deep searches

A search whose first dive found the answer took 1.3 s at depth 4,000 and 21 s at 16,000. Every open level is a spark, and each read the best key from the board,
compared its own path with it, and wrote it into its report.

| Option | Why not, or why |
| --- | --- |
| Reports give only the bound that they assumed, and the root checks it | News that dies with its node makes the root discard a pass. It also needs a fast test of which side of the best path a node is on. Not built |
| A key as an object of its own, beside the report | After a repair a reader could get one evaluation's report and another's key |
| One spark for many levels | A bushy part at the bottom of a deep tree would get no sparks |
| **The reader first tries to close the later part itself** | It knows that its best is on the left, so it needs a cost and no path. It stops after a node for every four steps of the paths, which is about what the spark would cost |

A dive may now descend as far again as it is deep, since each dive handles whole paths too. Depth 120,000 takes 0.6 s. From depth 4,000 to 16,000 allocation
grows from 4 to 34 MB, which is more than fourfold because the first round stops at 4,096 levels.

The search in order compared paths in a heap. It now keeps the open nodes from left to right in a balanced tree with the least cost at each fork, and has no paths.

## Sorted children

`minimiseSorted` is `minimise` on the tree in which a node's children are its first child and its next sibling. Costs, ties, failures and infinite lists then follow
from `minimise`'s own rules, and the runtime has nothing new. A Golomb ruler of ten marks takes 1.35 s of one core that way, 10 s with `minimise`, and 1.1 s with a
loop by hand (single runs on a crowded machine). The price is that a list is split one sibling at a time, and not in halves.

## Between machines

On 16 machines of 4 threads, 2 ms apart, with rounds that doubled from 32 ms, `tsp 20 1` was 7.9 times as fast as on one of them,
and `maxclique 250 80 1` kept only 37% of the threads busy. Its timeline shows half a second or more of idleness at each round's end,
while reports return along chains of loans, and a slow start after it.

| Change, by itself | `maxclique 200 80 1` in virtual time, 16 nodes of 4 threads, one run |
| --- | --- |
| Rounds double | 2.90 s |
| **Rounds grow fourfold** | 2.05 s |
| That, and a dive drops pruned siblings before they become sparks | 2.89 s, with 28% fewer sparks. Not kept |

The ideal is 0.6 s. I blamed what was left on the barrier, and that was mostly wrong.

## It was not the barrier

In `predict --nodes 16 --threads 4 --round-trip 2000`, the idleness came after each round had begun, with only the root's four threads at work.
Logging why its sparks were refused showed one rule. Once two sparks had been sent to their data, every later one with an input of over 256 objects was
held for as long as moving the whole heap would take.

| `maxclique 200 80 1`, one run each | Time |
| --- | --- |
| As it was | 1.90 s |
| Nothing is held | 0.74 s |
| **A spark is held for as long as its own input would take** (2786fc4) | 0.80 s |

On eight real machines, one run of two then took 8.5 s and the other 2.4. Its timeline shows every thread idle for 3.5 s, until the round ended, and then the
wide search doing everything again. That is what an overdue node causes. Reading the code found a way to it: an overdue dive sleeps until something waits for it,
but a waiter that came while it ran for another made no claim, so it slept again with that waiter's thunk unfinished. A unit test shows this. With it
mended (682bd01), none of 27 runs stood still. I did not catch the stall again before the fix, so the link is an inference.

| Efficiency of 16 nodes of 4 threads against one, in `predict` | `tsp` | `jobshop` | `maxclique` |
| --- | --- | --- | --- |
| Virtual time (`--slice` 10, 20, 40), on `18 1`, `9 6 2` and `200 80 1`: 1.7 to 4.9 s | 99% | 62% | 87% |
| The same, once paths and reports are packed by the word and not the byte | 95% | 65% | 91% |
| Measured time, before that change, on `20 1`, `9 7 2` and `230 80 1`: 1.8 to 3.0 s | 71% | 61% | 63% |

The target is 75%, and the real machines miss it: eight reach 68%, 59% and 49%. They are busy for 75 to 80% of the time. The rest is that the same work takes longer
there. `jobshop` allocated 397 GB on one machine and 388 GB on eight, so it searches no more; but the machines are unequal, and the pauses in which a node deals with others take a tenth of its time. The
measured prediction has a like excess, of 17 to 40%, probably since 64 nurseries share one core's cache.

The virtual figure for `jobshop` does not repeat: with `--trace` it took 12.3 s for 4.3. In that run the ledger rested the job four times, though it had waited
for 1 s and worked for 175. Why is not known. The median runs on real machines had no rests.

The barrier itself costs 25 to 45 ms a round. Longer rounds would save one of them, 2 to 5% of a two-second search, and would delay a search that the wide passes
win by as much again. So they were not built.

## Figures from earlier builds

On one 32-core AMD EPYC machine, `tsp` takes these seconds, without compiling. Each is the median of three runs. The rival is the same search
on GHC's threads, which share the bound in an `IORef` and keep distances unboxed.

| Arguments and threads | `minimise` | With unboxed distances | GHC's threads | Sparks that are told the optimum |
| --- | --- | --- | --- | --- |
| `19 1`, 8 | 5.3 | 4.5 | 7.2 | 4.5 |
| `20 1`, 32 | 4.2 | 3.7 | 8.1 | |

On virtual machines of 4 cores, 2 ms apart and unequal in speed, with the median of nine runs for eight:

| Search | One machine | Eight | Speedup | Processor time on one, and on eight |
| --- | --- | --- | --- | --- |
| `tsp 19 1` | 9.6 s | 1.8 s | 5.4 | 37 s, 43 s |
| `jobshop 9 7 2` | 18.3 s | 3.9 s | 4.7 | 71 s, 100 s |
| `maxclique 220 80 1` | 8.9 s | 2.3 s | 3.9 | 34 s, 54 s |

On sixteen such machines, at 904d753, `tsp 19 1` had 10.9 times the speed of one, `jobshop 9 7 2` 8.5 and `maxclique 220 80 1` 7.2. That is
**68%, 53% and 45%, against a target of 75%**. Each is the median of three runs of 1 to 3 s, against one run on one machine.

A round's end idles such a cluster for 25 to 100 ms, and so does the end of the search. That is about 15% of a search of two seconds.
