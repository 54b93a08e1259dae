# Long lists of tiny sparks

**Status:** in use. The manual has the present details.

**Problem.** `parMap` and `parBuffer` over a long list are how most searches are written, and one node makes and lends all of it. A
million items of 10 µs (`items`) kept 16 nodes a third busy. `primes`, with sparks of 55 µs through `parBuffer 1000`, took 2.9 s on 32
nodes, against 0.88 s for GHC. In both the timeline showed the root communicating from start to end.

Figures are seconds on 16 quiet cores, the median of three. I read no prior art for this.

## What a spark costs its lender

A profile of the root had about 1 µs a spark in the global heap and the collector, with no peak: an address, a placeholder's record, a
recipe, a request and a reply. Nearly as much again was in the kernel, for messages and fresh pages.

| Option | `items` | Verdict |
| --- | --- | --- |
| A loan for each spark, as it was | 1.2 to 1.8 | |
| The same with fewer messages: requests that stand, results gathered for 8 ms, no crumbs passed on (`4e1fb35`) | 1.42 | The kernel's share fell, and the cost of each loan remained. It still serves every spark that cannot be bundled |
| Chunk the list in the library | Not built | An error or a loop in one element would reach its neighbours, and only `parMap` sees the function |
| Evaluate copies elsewhere, and leave the thunks as they are | Not built | It needs no protocol, but the root would evaluate some twice |
| Bundles (`769f771`) | **0.60** | Chosen. The nodes are 85% busy, and 0.3 MB of graph moves in place of 44 |

See Note [Bundles]. A bundle avoids the global heap and does not make it faster: closed values need no address, hold or route, and the
bytes that were sent are the recipes. The price is that a share is invisible to demands and to the probe for `<<loop>>`, which is why a
borrower must answer for everything after 80 ms without progress.

Two things went wrong.

- `items` was not bundled at first. Its sparks share one lazy argument, which had left with the first spark, and the root, which ran no
  item, never fetched it back. A bundle that fails now fetches such a variable.
- A result that was not closed first came back as a plain packet. Its placeholders had no route to a recipe, and 3 of 79 single kills
  restarted the job (`simulate --shapes crumbs`). Now the lender makes the thunk again and lends it in the usual way, and the
  borrower gives it the value that it has. That also removed a case, and 0 of 310 kills restarted the job.

## A buffer that is too short

A window of 1,000 sparks of 55 µs is 2 ms for each of 32 nodes, and it moves only when its head is done. So batches are small whatever the
protocol. The length is a hint, but forcing more of the list's spine than was asked could meet an error that `eval` never meets. So the
library sparks in stages, and offers a scout that runs the next 128 as a speculative task. It must not be stolen, or the list's
generator would go with it; hence the primitive `SparkHere`.

| `primes` | Seconds | Nodes busy |
| --- | --- | --- |
| Before | 1.4 to 1.8 | 55% |
| With a scout (`541e836`) | 1.11 | 76% |
| And bundles, and a scout that stays alive (`aa4bed8`) | 1.04 | 87% |

The first scout ran whenever thieves were idle. `grundy`, whose sparks each need all the earlier ones, went from 2 s to over 8 s. Asking that
loans pay was not enough, since such sparks look long to their thieves. Thieves now say whether they have had to wait for data.

The lender's estimate of its cost had a trap too. It counted the fixed cost of messages against the sparks, so small batches looked
like a loss, and a loss allowed only small batches.
