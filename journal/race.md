# Bounding the loss from spreading

**Status:** in use, since c3467c89.

**Problem.** Three unseen programs of twenty were slower on eight nodes than on one. The root's [debt](placement.md) guessed what a loan would cost, and each
slow program had added a rule to it. In `predict` it still let `resetword` take 1.7 to 3.8 times as long as on one node, and 10 times on the slow link.

Unless they say real, figures are single runs of `predict`, with nodes of 4 threads and a link of 0.3 ms and 1,250 MB/s. The machine was crowded, and equal runs differed by a fifth or more.

## How far has a run got?

A run cannot know what one node would have done. But two runs of one program can be compared, if something measures progress. These are the totals of a run on eight nodes without the debt, over those on one:

| | Time evaluating | Bytes allocated | Sparks |
| --- | --- | --- | --- |
| `restack` | 1.07 | 1.00 | 1.00 |
| `meanders` | 1.35 | 0.99 | 0.99 |
| `resetword` | 2.2 | 1.10 | 1.00 |
| `elimtree` | 2.9 | 1.16 | 1.00 |
| `kalah` | 3.1 | 1.24 | 1.00 |
| `circuits` | 2.1 | 1.36 | 1.00 |

Time is a poor measure, which is why [the ledger](ledger.md) failed. Sparks are exact, but a list makes all of its own at once. Allocation is fine-grained, and was within a tenth for 26 programs of 31.
It overstates a program that hardly allocates, since unpacking counts. So a run has got as far as the lesser of its work and its allocation says.

## Options

| Option | Verdict |
| --- | --- |
| The debt | Deleted in c3467c89 |
| One rule: retreat to the root after a loss of 0.1 s, rest for ten times the loss, and compare later trials with the pace at home | Built in 8c19e0ef. The commit "Remove the rule without a copy, which lost to the race" removes it |
| A copy from `main` on one node, and nothing else | The loser would keep its nodes |
| A copy, and the end of the spread run once it is behind | Not built. The copy has no snapshots, and a search that grows would never spread again |
| A copy, with the loser suspended | Not built. Its snapshots would fall far behind |
| A copy that is restored from a snapshot | Not built. It would also bound a loss that begins late |
| **A copy, with the loser retreating to its root** | Chosen. The run keeps its snapshots, keeps pace, and can try again from where it is |

Seconds. "Retreat" is the chosen design with its copy switched off, so it waits for a loss of 0.5 s.

| | One node | Debt | Nothing | Retreat | Race and retreat |
| --- | --- | --- | --- | --- | --- |
| `restack` | 3.9 to 4.3 | 5.1, 5.6 | 4.8 | 5.1 | 4.3 |
| `resetword` | 1.7 to 2.1 | 2.8, 7.0 | 8.7 | 4.0 | 2.3 |
| `samegame` | 3.1 to 3.4 | 4.7, 11.7 | 12.3 | 5.4 | 3.5 |
| `filterlock` | 1.0 | 1.2, 1.5 | 3.3 | 2.5 | 1.3 |
| `carmichael` | 1.6 to 1.8 | 2.0, 4.1 | 1.9 | 2.1 | 2.4 |
| `lemmas` | 1.0 to 1.3 | 1.1, 1.7 | 1.1 | 1.4 | 1.5 |
| `meanders` | 5.8 to 6.6 | 3.7, 4.7 | 3.0 | 2.8 | 3.2 |
| `queens` | 2.0 to 2.6 | 0.30, 0.38 | 0.31 | 0.31 | 0.31 |

A retreat alone cannot undo what has been lent: the root must wait for started sparks, and fetch their results. The copy need not.

### On real processes

One run each, on one machine of 32 cores, with every answer right. The host was noisier during the runs on the slow link, which has 2 ms and 120 MB/s.
These jobs are far shorter than the 20 s that the target is set for, and **no long job has been timed**. The build was that of 8c19e0ef, before progress was also measured by work.

| Seconds | 1x4 | 8x4: debt | One rule | Race alone | Race and retreat | Slow link: debt | One rule | Race and retreat |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `restack` | 2.62 | 4.28 | 3.03 | 2.68 | 2.69 | 6.50 | 4.17 | 3.42 |
| `pointsto` | 3.47 | 4.54 | 4.40 | 3.26 | 3.30 | 4.24 | 4.87 | 3.77 |
| `resetword` | 1.14 | 1.42 | 1.71 | 1.38 | 1.31 | Over 12 | 2.46 | 1.48 |
| `samegame` | 1.72 | 3.31 | 2.14 | 1.93 | 1.92 | 2.82 | 3.01 | 2.27 |
| `filterlock` | 0.67 | 0.81 | 0.98 | 0.89 | 0.83 | 1.05 | 1.35 | 1.00 |
| `carmichael` | 1.08 | 2.31 | 2.63 | 1.58 | 1.14 | 4.31 | 4.14 | 1.49 |
| `meanders` | 3.17 | 3.82 | 2.72 | 2.92 | 3.28 | 5.32 | 3.54 | 3.84 |
| `qubit` | 2.24 | 1.98 | 1.75 | 1.89 | 1.94 | 3.00 | 3.14 | 3.34 |
| `endgame` | 2.43 | 2.89 | 2.79 | 2.77 | 2.68 | 3.48 | 4.12 | 3.58 |
| `homometric` | 2.53 | 1.69 | 1.32 | 1.51 | 1.55 | 2.12 | 1.75 | 2.48 |
| `queens` | 1.21 | 0.29 | 0.27 | 0.28 | 0.27 | 0.38 | 0.33 | 0.35 |
| `labs` | 2.10 | 0.70 | 0.61 | 0.58 | 0.60 | 0.93 | 0.67 | 0.85 |
| Geometric mean | 1.83 | 1.82 | 1.63 | 1.49 | 1.46 | 2.73 | 2.23 | 1.90 |

The race beats the single rule by 12% and 17% in the mean, and bounds the worst case better: 0.81 of one node's speed against 0.41, and 0.67 against 0.26 on the slow link. The debt had 0.47, and under 0.1.
So **0.9 is missed on these short jobs**. The retreat adds nothing to the race's speed that shows through the noise. It is there to free the nodes, and for jobs that have no copy.

## What it meets

Each has a test in `tests/simulation/race_test.cc`. `simulate` also runs its programs and faults with both hints forced on.

| | Then |
| --- | --- |
| The death of the copy, or of its node | The run goes on. It stores only output beyond what the copy had printed. There is no second copy |
| The root's death | The copy ends with the run. The store may hold more output than the snapshot has printed, which a restore already allows for |
| A broken link | Each message from the copy says how much it has printed. A gap, or 10 s of silence, drops it |
| A drain | A draining node ends its copy at once |
| A full node | The copy has no disk, and only the memory that all jobs leave. It ends at three quarters of that, or when the run spills. A root that is a third full spreads again |
| A snapshot | Only the run takes them. Closed nodes stay in the tree and write their parts. A restored run has no copy |
| `ST`, a selector | The copy shares no heap and no address with the run, so neither can tell |
| `minimise` | The copy has a board of its own, and hears no news. The answer does not depend on timing |
| A table | A closed node owns no shards in later rounds, like an absent one. The copy's tables are local |
| A failure | A program has one error, so the copy's error or `<<loop>>` is the job's. Any other ending only drops the copy |
| Limits | Time is the job's. The larger of the two processor times counts |

## Wrong guesses

| I assumed | In fact | Change |
| --- | --- | --- |
| A retreat can be undone cheaply | On 250 machines a table's small early levels lost time, so it retreated, grew to 8 GB on its root, and took 50 s to leave through one link ([figures](where-the-time-goes.md)) | A run whose tables have owners does not retreat |
| Allocation alone measures progress | A loop that allocates nothing seemed far ahead of its copy at a gain of 1.3, and the copy was dropped | The lesser of two measures |
| The copy's mean pace predicts its future | A search whose later rounds allocate less kept its copy for 15 s of 17, though it gained | Its recent pace |

## What remains

- The bound is one node's time **plus the time until the copy began**. That is about 0.1 s, so a job of a second misses 0.9. Nodes that share a machine also slow the copy. After a long sequential start, or a phase that gained, only the retreat limits a loss.
- A loss that no moving explains, as when one long spark runs slowly elsewhere, starts no copy: `carmichael` began its copy after 0.6 s.
- Two nodes have no copy, and neither has a job that fills half of a node.
- The copy's node may have fewer threads than the root.
