# Shares, and the critical path of programs that share data

**Status:** in use, but for `habits` and `forerunners` ([why](columns.md)). One region for a whole share, and one batch for each pair of nodes, were not built.

**Problem.** On the second blind set, eight nodes of four threads had 2.3 times the speed of one on the programs that share data. The target is 2.8, and one heap with 32 threads has 4.2.

Unless they say real, figures are single runs of `predict` on 8x4, with 0.3 ms and 1,250 MB/s, on a crowded machine whose speed varied twofold. So a run is judged by **seconds for each second of work**,
written *r*, where 32 busy threads would give 0.031. Equal runs differ in *r* by about 15%. Counts are steadier.

## Where the time went

Every slice, wait, reply, grant, pause and collection was logged, and a script walked back from the end of `main`. The inputs are a sixth to a third of `large`. These are percentages of the critical path, at 56b48a26.

| | `crossings` | `folding` | `countdown` | `detachment` |
| --- | --- | --- | --- | --- |
| Evaluation, and queueing on its node | 7 | 24 | 42 | 38 |
| Its own node is paused | 19 | 26 | 50 | 40 |
| Waiting for a paused peer | 31 | 3 | 2 | 4 |
| Collections, its own and its peers' | 23 | 18 | 5 | 10 |
| Sealing and decoding | 7 | 27 | 1 | 6 |
| Round trips | 13 | 2 | 0 | 1 |
| What fills the pauses | Nothing over 7% | Lending, 17% of the root's time | Searches for overruns' paths | Lending, 31% of the root's time |
| Real seconds at `large`: 1x4; 8x4; 1x32 | 18.6; 19.7; 5.4 | 26.7; 18.4; 8.3 | 24.6; 9.8; 3.6 | 27.2; 9.4; 6.5 |
| Bytes that cross the busiest link at `large`, scaled from the smaller run | 0.5 GB needed, 4 GB sent | 4.6 GB | Under 0.2 GB | Under 0.3 GB |
| The limit: 1x32, plus the needed bytes at the link's rate | 5.8 | 12.0 | 3.8 | 6.7 |

`predict` had two distortions, which were mended first. It charged a major collection to one thread, because the collection read the clock. And it gave each thread the nursery of a lone one.

## Each change by itself

| Cause | Change | Measure | Before | After |
| --- | --- | --- | --- | --- |
| A loan measured and copied up to 32 kB for each spark, in a pause | Beyond 2,048 objects, inputs become regions | The root's time in lending: `detachment`; `folding`; `restack` | 31%; 17%; 24% | 7%; 5%; 12% |
| | | *r*: `detachment`; `folding` | 0.137; 0.44 | 0.106; 0.36 |
| Pieces that a list mentions in older regions came one at a time | Each further wait buys twice as many neighbours | `restack`: waits for regions on the path | 2,736 | 815 |
| `main` decoded every result by itself | Idle evaluators decode ahead | `folding`: decoding's share of the path; *r* | 29%; 0.36 | 6 to 10%; 0.33 |
| Regions were copied inside a pause that an earlier message had begun | The pause ends first | The root's pauses: `detachment`; `meanders` | 39%; 42% | 28%; 32% |
| A relay of a lazy trie evaluated every expensive entry for its readers. The search for an entry's path walked all the values. An overrun threw away 6 ms | Ask the home. Try the branches of earlier paths first. Go on in place of the loan | `countdown`: *r*, of three runs and of one. The three changes were not timed apart | 0.084 to 0.17 | 0.056 |
| Borrowers cached the inputs of 40 rounds, which was most of what `crossings`' nodes traced | The last four loans of each code | Its largest live heap. No gain in time showed | 241 to 334 MB | Not measured alone |

## Together, on real processes

One run each at `large`, on 8x4 on an idle machine, with every answer right. **The later commit also has a new way of collecting young objects, which speeds up one node too.** One node was not timed, so these are not gains over 1x4.

| | `countdown` | `detachment` | `homometric` | `zaremba` | `meanders` | `kemeny` | `qubit` | `folding` | `crossings` | `restack` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds at 56b48a26 | 6.66 | 8.66 | 6.89 | 9.09 | 14.3 | 15.4 | 7.65 | 18.3 | 20.0 | 28.0 |
| At 5e20d436 | 3.46 | 6.80 | 4.98 | 7.41 | 10.6 | 14.4 | 7.34 | 11.5 | 19.2 | 23.4 |
| The worst node's pauses, before and after | 2.7, 1.2 | 4.0, 1.9 | 0.5, 0.5 | 0.8, 0.8 | 3.3, 1.9 | 7.3, 7.0 | 1.0, 0.9 | 2.0, 1.6 | 1.6, 0.9 | 2.3, 1.8 |

The copy on one node won the last three, at both commits. So their times are those of one node, and nothing here has made `folding` gain by spreading. `meanders` sent 4.2 GB for 7.6.

## Shares against dealing

The dealer counted where the shards of one list were, and moved the surplus with the next. Shares cut every round into the same ranges, with no counting.

| Seconds | Neither | The dealer | Shares |
| --- | --- | --- | --- |
| `visited`, 8x4 | 4.78 | 4.66 | **3.57** |
| `visited`, 8x1 | 9.23 | 8.14 | 8.68 |
| `cayley`, 8x4 and 8x1 | 0.30, 0.47 | 0.23, 0.45 | 0.25, 0.51 |
| *r* of `meanders`, `crossings`, `rotations`, `endgame`, `resetword` | | 0.13, 0.54, 0.22, 0.24, 0.83 | 0.14, 0.51, 0.26, 0.23, 0.83 |

So shares are no quicker on exchanges, and stay because they are the shorter rule and won on `visited`. A share has one loan, but a region for each spark's input and result.
One region for all would be sealed by one thread, and the first spark would wait for the last. That was reasoned, and not built.

## Wrong guesses

- **Stable ranges would make a node's purchases exact,** since it reads the same columns in each round. The bytes did not fall: `meanders` 667 MB for 707, `rotations` 336 to 439 for 358.
- **Inputs should be sealed as they are lent.** Sparks that take successive tails of a list then sealed 500 regions that nobody read. It saves one round trip at most.
- **Any large input can be a region.** The list of all outboxes' heads became one, and a reader no longer knew its siblings: `filterlock` waited 29,000 times for 5,500. Heads do not count against the limit now.
- **More room between major collections would spare the stalls.** With 300 MB more, `meanders`, `zaremba` and `folding` had a quarter fewer collections, and took as long.

## What stands in the way

- `crossings` costs more to move than to compute. A real 8x4 on a crowded machine spent 38 thread-seconds evaluating, 41 sealing, 13 decoding, 25 on messages and 111 collecting, and sent 8 GB.
  Its results mention older regions on other nodes, its maps have no columns that line up, and every node buys every outbox. Only the race keeps it near one node's speed. `pointsto` is worse: 1.7 GB for 6 s of work.
- A node that collects serves nothing, and in an exchange all the others wait: a fifth to a quarter of the path in `meanders` and `crossings`. The root's recipes keep earlier rounds, so its collections are the longest.
- `kemeny` deals lazy hands through a recursion, which the rule for lists does not see. Its root spends a third of the run on replies, in pauses.
- The lazy list of ten million cells still costs a reader about 450 waits on 8x1, two for each stretch. To halve that, a home would have to seal a stretch and send it with the reply that names it.

## Each hint off

Real 8x4 on an idle machine, at 56b48a26, on eight programs of the second blind set at a quarter of `large`. The figure is the geometric mean of the time with the hint off, over that with all on. There was one timing of each, and the noise is about 5%.

| Worth | Hints |
| --- | --- |
| 1.14 to 1.32 | `buying`, `ballast`, `dealing`, `read_ahead`, `evaluating_ahead`, `stalls` |
| 1.07 to 1.10 | `prompt_looks`, `relays`, `thunk_copies`, `asking_ahead`, `race`, `loot` |
| Within the noise | `following`, `bundles`, `pipelines`, `awaiting_inputs`, `prices`, `leads`, `standing_requests`, `own_results`, `early_seals`, `buying_leads`, `habits`, `purses`, `forerunners`, `lazy_arrays`, `tree_recipes`, `branches`, `allowance`, `thread_batches`, `gathered_results`, `spaced_pauses`, `scouts` |
| Under 0.95 | `findings`, `spinning`, `reordering` |

Much of the worth of `ballast`, `dealing`, `stalls` and `loot` came from `countdown` alone, which then varied with the relay that it happened to get.

| Hint | Verdict | Because |
| --- | --- | --- |
| `dealing` | Replaced by `shares` | Above |
| `loot` | Deleted | It did not earn a tenth here, and had never been measured alone |
| `pipelines` | Deleted, and put back | It earned nothing here. But without it `Garbage.CyclesAcrossNodesDoNotFillThem` has a census drop only about 200 holds, and needs 1,000 to show its promise |
| `leads` | Deleted | It gave a simulated search for the first solution about 7%, and `containers` nothing |
| `awaiting_inputs` | Stays | Without it a simulated job that gains nothing takes 1.44 times one node's time, for 1.02 |
| `habits`, `buying_leads` | Stay | Without both, `rotations` sends 563 MB for 294, and `polycubes` waits 3,600 times for 850. But `cospectral` was quicker. The race hides all that in `crossings` |
| `bundles`, `branches`, `lazy_arrays`, `forerunners`, `purses` | Stay, **against the rule** | The set has no program of their shapes, so it says nothing of them |
| The others within the noise | Stay, undecided | One timing cannot tell a tenth from nothing |
