# Keeping finished work

**Status:** no longer in use. [Snapshots](snapshots.md) replaced it.

**Problem.** When a lender dies, everything below its loans is evaluated again. When the root dies at 70% of a job, the job
takes 170%. The target is 125%.

**Decision.** Results are kept under names made from their sparks' content. Snapshots of tasks were built too, and removed.

## The two designs

**Names by content.** A 128-bit hash of the spark's code and all that it reaches. The hash changes when a free variable is
evaluated, so data under a constructor must be fully evaluated, and is evaluated for the purpose if many sparks share it. Names
by position (the parent's name and the spark's number) would be cheaper, but are unsound: which task evaluates a shared thunk, and
so makes its sparks, differs from run to run. Look-ups begin only after a loss. Otherwise they would memoise `pfib`.

**Snapshots** (`ce867fc`, with `LAZULI_KEEP=snapshots`; removed in `fc94245`). Each node writes its stacks, its loans and all that
they reach, 24 times while the job's age grows e-fold. After a restart the root joins the last snapshot of every node by address.
A placeholder becomes the most evaluated thing that any snapshot has there, or else its recipe. We had believed that stacks could
not be moved. They can: the design took 330 lines and gave right answers at its first run.

Time added by the root's death at 70%, on 8 nodes, where 4% is the least possible:

| | Names, at first | Snapshots | Names, `da96d82` |
| --- | --- | --- | --- |
| Virtual time (`kept_work_test`): `queens`, `semigroups`, `prover`, `clique` | 16, 13, 17, 15% | 6, 5, 8, 7% | 6, 10, 11, 6% |
| Virtual time: small `sat`, skewed `prover` | 67, 35% | 22, 85% | 23, 36% |
| Processes, `large`, median of 3: `sat`, `prover` | 54, 49% (16 nodes) | 57, 119% | 5, 7% |
| The same: `queens`, `clique-count` | 56, 38% (16 nodes) | 4, 31% | See `docs/faults.md` |

Snapshots lose less work, and won at first. They lost on processes because the joined graph is restored on one node, and its
sparks have lost their ranks: under `predict`, `prover` then took 2.9 s over 1.5 s of work. That could be mended. These could not,
and we removed the design for them before names had caught up:

- A frame may hold a code address that cannot be told from a number. So a snapshot serves only a process that has the code at the
  same addresses, which a cluster that has run other jobs does not.
- Its cost is the live heap, each time.
- It does nothing for the death of a node other than the root.

## Why names missed

| Cause | Remedy |
| --- | --- |
| Nothing was named in a job's first second. A spark must be named before it is entered, so the largest never were | Name from the start |
| Only the sparked half of a `par` has a name. A restart walks the other half's leftmost path again, down to sparks too short to have been kept. That happens at every open level of every stack, so a loss costs some ten times the shortest spark kept | 256 steps while the age grows e-fold, not 48 |
| Hashes of shared data were forgotten at each major collection, which comes every 40 ms. Hashing `sat`'s instance again used up the time allowed | The table of hashes is weak, and follows the collector |
| Records went round every 100 ms, and a restarted root did not wait for them | It waits until none has come for 12 ms |

Every node used to get every record, which does not scale. Now one partner does, and all are passed along the tree only after a
loss. So a look-up still takes no message.

## What naming cost

A spark whose input is still open is copied, and tried again. On a lazy game tree the copy pinned the tree that the spark then
unfolded, and evaluating "what stands in the way" grew subtrees for nothing: 1,000 to 3,000 fetches in `hughes 6 3`, and about 100
now. A copy is now dropped when its spark starts, unless sparks of that code mostly get their names, and only an object that is in
the way of four sparks is evaluated. The first version of that rule silently stopped `sat` from keeping most results, in virtual time. We saw it only by counting the
outcome of every look-up.

## Two cases still miss

`KeptWorkTest` allows 30%. Its `sat 130 554 2 12` had been replaced after it failed (`b18c3b6`), and a skewed `prover` case dropped.
The second was never committed, so `prover 1000 4 1`, the workload's small size, stands for it. Both are present and disabled:

    build/bin/kept_work_test --gtest_also_run_disabled_tests

| Case | Added | Why |
| --- | --- | --- |
| `sat` | 64% at `0a1ea3a`; 16% to 51% in variants of `da96d82` | One decision takes a hundredth of the job. A spark is made before its branching variable is computed, and idle nodes start it at once: 521 of 597 after the restart. It has no name until then, and a thunk that has been entered cannot be given its result. Many decisions are open, and each has a path to walk again |
| `prover` | 82% at `0a1ea3a`; 36% at `da96d82` | A few formulas take a quarter of the job's time each. Those under way are lost, and so are finished ones that were the unsparked half |

The figures swing with any change to the scheduler, so the run at 23% in the first table was luck. So is `prover`'s -6% at
`ee5a7b0`, where its clean run takes 29 s and not 19 s; the case stays disabled. Two more designs were tried, as
patches that were not landed.

**Orphans go on.** After the root's death a node held on to its named sparks, and stayed with the old run until that had no work,
while the new root walked the top of the job. The four passing cases went to 5% to 8%, from 6% to 14%. `prover` added 37%, and `sat` 79%:
nodes whose orphans waited for the dead root's data ran dry at once, and the others kept the new run short of hands. That is too little for
two runs alive on one node. Satin's notes on its fault tolerance report the like: aborting unfinished orphans did better than
finishing them.

**Gates.** After a loss, a spark without a name waited behind a placeholder until it had one. `sat` then ran on about one node at
a time, and added 369% to 520%. The work redone fell only from 129 s to 107 s, so we did not look for the reason.

What would help both is a name for the unsparked half, which needs a hook in generated code.

The root's own sparks are named in another way: see [names by birth](names-by-birth.md).

Over eight seeds of `predict --nodes 8 --slice 10000`, the root's death now adds 29 to 46% to `sat` (mean 39%), and 8 to 48% to `prover`
(mean 28%). `sat` evaluates 55% of the job again where 30% was left. That fits the leftmost paths of the sparks that were open, and nearly
every finished spark being recalled, so no change to the keeping itself should help much.

## The checkout's path

The test's figures differed between two checkouts of one commit. A module's file name is part of the job's id and of its code, and so chose
the root and moved every message. The simulator now gives only the last part of the name.

The searches now repeat. `share rounds` still varies by about 2% between runs of one build, also with the root's keeping and the randomising of
addresses switched off. There are two causes. The heap times its collections by the real clock, and `Audit` subtracts that from virtual time. With that
set to zero, runs still part after 20,000 equal messages, in when a node answers or releases. That cause is not known.

## The cost of being ready

`docs/faults.md` has the figures. The searches pay 0% to 4%, within the noise. `bigheap` paid 14% and 21% in two series, against a
target of 3%. That has not been profiled, and no second design has been tried for it.

## Trust starts neutral

With four evaluators a node, the root's death cost `clique` 16 to 34% over 16 seeds (median 23%), against a limit of 30%. A copy could
outlast its spark's start only once that code had earned trust by getting a name. An idle evaluator enters a spark before it can be named,
so it seems that none was earned. Now a code is trusted until a copy has been held in vain. The heap's size still bounds what a copy pins.

| Change, each by itself | Cost of the loss, 16 seeds |
| --- | --- |
| Trust starts neutral (chosen) | At most 14%; median 10% |
| Four times as many steps | 14 to 32% |
| A larger budget for naming: before a loss; after it | 20 to 34%; 16 to 34% |
| More unnamed sparks; more watched sparks | 16 to 34% each |
| A first retry after 60 µs | 15 to 32% |

The price: with no fault, 12 seeds take 4.7 to 4.9 s as before, but four take 5.1 to 6.3 s. With nodes of one thread it was far worse:
15 of 16 seeds took 26 to 45 s, against 18.3 s.

Switching off each part of the keeper in turn pointed to the evaluation of inputs. A copy that outlasts its spark's start shows lazy lists of
the job's own work, and the keeper gave every element a task. The root had 1,200 of them, which nobody could steal, and ended the job alone.
Now at most eight such tasks are unfinished at once, and eight seeds take 18.3 to 18.4 s. With four threads they take 4.7 to 4.8 s.

## A recalled spark is not taken from its task

Recall used `Machine::detach` to take an entered spark from its task. With trust neutral, `Search.FindsTheSameTourUnderFaults` crashed in
generated code, at seed 5. Seven processes ran each variant for 32 s, each until its first crash.

| Variant | Crashes | Seeds, about |
| --- | --- | --- |
| Trust must be earned | 2 | 1,070 |
| Trust starts neutral | 5 | 660 |
| Neutral, and no input is evaluated for a name | 3 | 680 |
| Neutral, and no spark is taken from its task (chosen) | 0 | 1,180 |

Without it the root's death costs at most 25% in each enabled case of `kept_work_test`, over 8 seeds.

**The cause** was in `detach`, and removing its caller was a fix at the wrong depth. A task that awaited the verdict of an `Attempt` still
counted as yielded, so it could be split. The verdict then replaced the thunk that the task was to enter, and was taken for that thunk's
value. Overruns could do the same. Such a task now has a state of its own, which `detach` refuses. With that alone, and the recall path of
`c5118ea` put back, about 2,750 seeds had no crash. The path stays out, since the limits are met without it. The first guesses, a stale
name and a missed write barrier, were wrong.
