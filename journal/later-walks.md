# Later walks of a spread tree

**Status:** no longer in use. It mended kept work, which [snapshots](snapshots.md) replaced.

## The problem

`test_later_walks_move_little_of_a_spread_tree` builds a tree of 256 MB on eight nodes, walks it again, and allows 5.12 MB of graph
traffic. At `cb4f119` it passed 16 runs of 16. At `6ef3c3b` about half the runs sent 9 to 80 MB, and the others well under 1 MB.

## The cause

It was not placement. The tasks that made the first fetches had no grain, and had run for 2 µs. They were the keeper's: to name a spark,
it gathered the spark's absent input, which was the subtree that the spark was about to be sent to. Each wait then bought segments. The keeper now leaves
absent inputs alone once any spark has been placed.

## What each change gained

Runs of the test's job on eight local nodes, on a busy machine. Each row includes those above it.

| Change | Over the limit | MB |
| --- | --- | --- |
| Weigh inputs through pairs, and count a loan inside local data as 32 kB | 16 of 16 | 115 to 1,140 |
| Do not count such loans; hold a lone spark for 64 times its move | 12 of 16 | 0.7 to 60 |
| Hold any spark whose input has placeholders, and learn codes after each arrival | 8 of 12 | 3 to 105 |
| A variable is shared only with an unfinished spark | 10 of 16 | 0.8 to 108 |
| **The keeper leaves absent inputs** | **0 of 16** | 0.4 to 4.3 |
| Hold a lone spark twice as long (`2786fc4`) | 0 of 16 | 0.3 to 3.0 |

Sending a placed spark on, with a count of hops, was in every row. Earlier, four variants of it alone had left 3 of 12 to 13 of 16 runs over the limit.

`b9470f7` then copied the cheap tree that a spark takes along, where it had been lent. The lender no longer knew where its subtrees had grown, and all 16 runs sent 12 to 36 MB. Now
a tree is copied only once the lender has dropped a loan of its code, and 16 runs sent 0.1 to 0.6 MB. That gives back some of the copy's gain: under `predict`,
`walks` collects for 4.4 to 4.7 s against 2.9, and takes as long.

## The price of holding

A spark with a large input here used to wait until the node had worked for as long as its whole heap takes to move. That starved `maxclique`, whose inputs are a few
kilobytes, and never rebalanced shards. Now the price is that of the spark's own input.

| A spark | May go when | Why |
| --- | --- | --- |
| In a list | Its list's next turns, four at most, take longer than its input's move | The list's time is known, and the spark's result moves the shard for good |
| Alone | It has waited for 128 times the move | Its wait shows only how long its siblings take. With 64, runs came within a fifth of the limit |

The first version weighed every new spark, in a pause. On 4 nodes of 4 threads that took `bigheap` from 3.2 to 9.1 s. A lone spark is now weighed only after 2 ms, and
samples are not weighed. Under `predict` the pauses fell from 18,400 before this work to 12,000.

## What is missed

A spread tree is still not rebalanced, so a walk lasts as long as its slowest node. A thief gets a copy, and the next walk's sparks are made from the holder's
original, so the part would move in every walk. Rebalancing needs the holder to give its part up, as a deposit does. That is not built.

## Wrong guesses

- That thieves took heavy sparks before their code had been learnt. They do, but closing that leak left the rate as it was.
- That a spark stopped at a node which only knew the way to its data.
- That a long wait shows that a spark is worth lending.
