# Buying columns, and what stops eight nodes

**Status:** in use, since 0d8ee2e9, cc50fe0b and ce40a7f6.

**Problem.** On the third blind set, 8x4 had 2.18 times the speed of 1x4 on the programs that share data. The target is 2.8.

Every slice, pause, collection and step of the protocol was logged, and drawn as a row for each node. Unless they say real, figures are single runs of `predict` on 8x4
without the race, on a crowded machine. *r* is seconds for each second of work: 32 busy threads give 0.031, and equal runs differ by 15%. Bytes are steadier.

## Where the time went

Real 8x4 at `large`, on an idle machine, without the race, before these changes. The figures are percent of the run, from the first of two runs.

| | `sorters` | `steiner` | `cospectral` | `resistors` | `identities` |
| --- | --- | --- | --- | --- | --- |
| Seconds | 9.1 | 8.2 | 13.6 | 12.7 | 5.4 |
| Other nodes' threads evaluate | 40 | 40 | 18 | 16 | 37 |
| The root is paused; another node | 31; 11 | 41; 20 | 33; 23 | 2; 3 | 7; 2 |
| The root's major collections | 7 | Under 1 | 5 | 4 | 1 |
| Pauses, in thousands | 82 | 104 | 58 | 27 | 24 |
| MB sent | 413 | 2,823 | 2,284 | 1,244 | 134 |
| Those bytes over eight links, in seconds | 0.04 | 0.28 | 0.23 | 0.12 | 0.01 |

So the links limit none of them. `hanoi` gave no figure, and probably passed the limit of 40 s. On a crowded machine it took 46 s and sent 8.7 GB.

## Each change by itself

| Cause | Change | Measure | Before | After |
| --- | --- | --- | --- | --- |
| A node asked every row for one column at a time, and after some dozens took whole rows | A wait orders the columns of its task's batch, as one range | MB: `rotations`; `cospectral` at 21 vertices | 245; 1,030 | 160 to 210; 470 to 690 |
| Habits bought the columns that a node had stolen in the last round | Deleted | MB, two runs each: `meanders`; `rotations` | 342, 373; 276, 479 | 200, 220; 202, 211 |
| A task that had waited long ordered as many columns as another batch had | Only the sparks that follow it in its list count | Real MB of `cospectral` at `large`, which sent 2,284 to 3,975 before any of these | 4,107 | 1,887 |
| Buying ran inside the pause of a wait | It runs after it | Another node's pauses in `cospectral`, together with the ranges | 20% | 12 to 16% |
| A spark fetched its own entry of a lazy table with up to 1,024 other addresses, all in vain | Few extras after a loan | `steiner`: *r* | 0.072 to 0.077 | 0.066 to 0.073 |
| A cancelled loan hurried a major collection, even if its spark was about to end | Only if it outlasts one | Hurried collections of `sorters`' root | 12 of 17 | 0 of 18. The count did not fall at this size |

These showed no gain by themselves: spending the credit on the neighbours of an awaited piece, sending a list's sparks on in one pause, large batches for readers of columns,
not buying a large row whole, and resting between looks for a pinned stream. Each removes a pattern that the log showed.

**Bytes fell far more than time.** *r* of `cospectral` went from 0.11 to 0.10, and that of `meanders` and `rotations` stayed within the noise. No idle machine timed these changes alone.

## Wrong guesses

- **Aligned blocks of columns, kept as habits, would be enough.** `meanders` sent 1,653 MB for 966.
- **Larger batches, asking 4 ms sooner, and a quarter of the price for moving an object** changed none of ten programs beyond the noise.
- **The rule for stalls keeps fetches from overlapping.** Half of `endgame`'s threads are idle beside held sparks. Without the rule, no exchange was quicker.
- **Acknowledgements cause many pauses.** They ride on urgent messages already.
- **Ballast is too cautious for merges.** Without it the first half of `resistors` uses every node. But the last merges become chains of waits, each for a seal or for a peer's collection, and *r* stays at 0.18. `restack` takes 3.5 times as long.

## Each hint off

Real 8x4 on an idle machine, once each. On `sorters`, `cospectral`, `steiner`, `resistors`, `countdown` and `detachment`, at 1 to 3 s each, none of these moved the mean beyond the noise:
`bundles`, `branches`, `lazy_arrays`, `forerunners`, `purses`, `findings`, `tree_recipes`, `stragglers`, `crowding`, `slow_root`, `retreat`, `edens`, `hands`, `decoding_ahead`, `shares`, `scouts`,
`reordering`, `pipelines`, `own_results`, `early_seals` and `buying_leads`. Nor did `local_rounds`, `shared_sources`, `spares` and `measured_shares` on four programs with tables, or `memo_claims` on two with memo tables.
Without `pushed_entries` those two took 1.33 times as long. No node failed or was slow in these runs, so they say nothing of the hints that are meant for that.

The five that had stayed against the rule were then run on programs of their own shapes.

| Hint | Without it | Verdict |
| --- | --- | --- |
| `forerunners` | `carmichael` waits 7,705 times for 1,007, and is no slower. The lazy list on a real 8x1 waits 442 to 949 times in all, for 422 to 712 | Deleted in ce40a7f6. A slow link was not tried |
| `branches` | `kalah` takes 5.8 times as long, which is about 0.9 of one node's speed | Stays |
| `purses` | Three programs are no slower. But `Graphs.ManyWaysIntoAGraphDoNotCopyItManyTimes` fails, which is a flooded link | Stays |
| `lazy_arrays` | `cdarts` takes 2.6 times as long | Stays, **against the rule** |
| `bundles` | `items` takes 2.1 times as long | Stays, **against the rule** |

## What stands in the way

- **A node that collects serves no region.** In the second stage of `cospectral`, each node stops for about 0.27 s two or three times, at different moments, and the others wait for its rows. The bytes are outside the heap, so another thread could serve them.
- **A real pause takes about 130 µs,** and the logged work explains about 60% of that. Most come from a task that waits, a write-back or a steal.
- **An exchange costs the shards squared.** In `hanoi` every node decodes every row's directory, reads its list of up to hundreds of bases, and takes all of its commons. Threads evaluate for 4 to 7% of the run. Only the race protects it.
- **The root of a pool** takes about 90 µs for each spark, over lending, write-backs and four regions. In the late, short rounds of `sorters` that is all of the time.
- One region for a share's inputs or results, and one batch for each pair, were not built. The root's recipes are traced as before.
