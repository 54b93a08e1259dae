# Names by birth

**Status:** no longer in use. [Snapshots](snapshots.md) replaced it, with kept work.

**Problem.** Jobs that share data lost nearly everything with their root. On six nodes of two threads, its death at 70% added 66% to
`share-rounds` and 69% to `memo`. Under `predict`, 17 of 19 such workloads added 57% or more. The target is 40%.

A [name by content](kept-work.md) needs the whole input to be evaluated, local and small, at a moment when the budget allows hashing it. A
log of every attempt on `share-rounds` showed the budget going on retries that could not yet succeed. A lazy table never qualifies, and nor
does an input of a million objects.

**Decision.** The root's sparks are described as they are made, with their thunks unevaluated. What a description reaches is known by that
description afterwards. Entries of shared tables are named by their path, and kept too. `src/sched/lineage.h` has the rules.

## Options

| Option | Result |
| --- | --- |
| Names by content, with the root gathering each round's results (removed in `559761c`) | 9 to 17% in virtual time, but 66% on processes: only 700 of 1,920 results were kept |
| Snapshots of stacks | Not tried again: frames hold addresses of code, and the cost is the live heap |
| The spark's number among the root's | Not built. It is unsound once tasks share a thunk that makes sparks, and `par` skips what happens to be evaluated |
| Names by birth (chosen) | See below |

The number is sound for one spark, the job's first `par`, since nothing before it depends on timing. Generated code counts calls of `par`, to show
that none was skipped. That one exception names the commonest large input, the one that `main` builds before it sparks.

## What each step gave

These are single runs on a busy machine, with six nodes of two threads and the root killed at 70%. Counts say more than times.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Names by birth | `share-rounds`, virtual time, 8 nodes of 4 threads | 12 or 36%, by seed | 3 to 9% |
| A budget of its own for naming; retries of a fetch that back off | `share-rounds`, processes | 0 to 76% | Under 5% in three runs, but see the selectors below |
| The first `par`'s data is pinned unread | `roads`, `postings`, `closeness`: results recalled | 0, 0, 2 | 321, 178, 1,408 |
| Entries of tables are kept | `memo` of 8,000 entries: entries recalled | 0 | 2,500 |
| Entries that were lent are fetched | The same: entries kept in a clean run | 5,400 | 7,900 |
| Of two names for a table, the earlier wins | The same: restarts that recalled no entry | 2 of 5 | 0 of 6 |

## What failed

- **Reading large inputs in the background.** It takes about 100 ns an object, so `roads` had not finished when its root died. A lazy one
  also changes while it is read: `closeness` got two names in two runs. It remains for inputs that come after the first `par`.
- **Ending the root's run at each of a list's first three sparks.** It was meant to make their names surer. It changed what was lent, and
  a simulated `share table` took 5 to 16 s where it had taken 3.
- **Fetching a result with a task.** The task counts as stalled, so the root started its own sparks ever more slowly. The fetch now has no task.
- **Giving up on a kind of result after one failed fetch**, or once any spark had been sent to its data. Both stopped `share-rounds` keeping
  anything, in some runs only.

## One missed name

A name that is missed changes every name that descends from it, so a rare race costs a job of rounds all its work. Short runs hid this three times, and
only a log of each description showed it.

| Race | Seen | Remedy |
| --- | --- | --- |
| A sibling's description met a selector that another thread had just entered | 46 times in 150 runs | Selectors are pinned too: none in 150 |
| Such a pin became a number only in a run that entered it | 3 of 3 restarts | It stands for the pin that it selects |
| The collector merged the two, and hash order chose which one lived | Some runs | The selector gives way: 16 seeds add 1 to 15% |

Nothing heals a chain once it has broken. Naming a kept result by its record's hash would, at the price of late look-ups. It was not built.

Review found two ways to a wrong answer, and neither was seen in a run. A description's words did not say which data had a number, and a pin could move to a
failure that stood for other lost values too. A fault campaign found that restoring a table followed every path through cyclic data, which wedged its node.

## What it costs

`keeping_seconds` is held to 2% of the time on one node, and 4% of the root's on six or more. Against a build that skips it, on six nodes of
two threads, the medians of three runs of six sharing workloads were 2% faster to 5% slower. That is within this machine's noise, so the target of 3% is
neither shown nor refuted. A job of under 0.1 s with thousands of sparks pays a few milliseconds.

A larger share would keep more of `memo`, which is limited by it at about 3,000 entries a second. We did not raise it: the root is the bottleneck of
many jobs, and dies in few.

## What is still lost

| Job | Why |
| --- | --- |
| `visited` | Its results take longer to write than a few percent of the job. It would need only some rounds to be kept whole, and the rest as their heads |
| `kdtree` | Its input is built by sparks whose own inputs are being evaluated, so it gets no name |
| `deartrie` | A trie's values are evaluated before a walk has seen them as thunks, and only such are kept |
| `memotable`, `knots` | Their sparks come faster than the budget can name them |
| `postings` | Two fifths of it is `main` building the index, which is done again |
